package known

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestABugMustShow(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("wrong")} {
		r := &recorder{TB: t}
		if Bug(r, "example", func() error { return outcome }); r.failed != (outcome == nil) {
			t.Errorf("a case that gives %v: failed is %v", outcome, r.failed)
		}
	}
}
