package bulk

import (
	"context"
	"iter"
	"net"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance/governancetest"
)

func TestASourceCanBeIssuedTwice(t *testing.T) {
	people := governancetest.New(1, 3, 3)
	nowhere := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	c, err := client.New(&client.Profile{Name: "auditor1", Auditor: true, WriterKey: people.Auditor}, people.Genesis, client.Options{Dial: nowhere})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	faulty := &shelf{whole: map[int]*Item{0: {Skipped: true, settled: make(chan struct{})}}, packed: make([][]byte, 2)}
	faulty.whole[1] = &Item{Skipped: true, repeats: faulty.whole[0]}
	for range 2 {
		next, stop := iter.Pull(Issue(t.Context(), c, faulty.all, nil))
		first, _ := next()
		second, _ := next()
		if stop(); second.repeats.settled != first.settled {
			t.Error("the repeat does not wait for the first item of its own pass")
		}
	}
}
