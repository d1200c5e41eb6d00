package peer

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/governance/governancetest"
)

func TestAProcessStopsAsACopyOnlyOnTheWordOfTwoMembers(t *testing.T) {
	c := governancetest.New(1, 12, 4)
	m, _ := meshOf(t, c, c.Node("n1"))
	for _, step := range []struct {
		witness string
		stops   bool
	}{{"n2", false}, {"n2", false}, {"n3", true}} {
		err := m.checkCopies(greeting{Report: c.Node(step.witness).Admission.Report, Copies: []string{m.instance}})
		if err == nil || errors.Is(err, ErrCopy) != step.stops || len(m.copied) > 0 != step.stops {
			t.Fatalf("after the word of %s, stopping should be %v: %v", step.witness, step.stops, err)
		}
	}
}
