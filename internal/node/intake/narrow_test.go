package intake

import "testing"

func TestABatchBehindAFullLinkIsSoonGivenBack(t *testing.T) {
	s := newStage(t)
	b := s.accept("bank1", 1)
	if e := s.Ready(s.now+crowdedTimeout, &s.status, 0); len(e.Finished)+len(e.Send) > 0 {
		t.Fatalf("too soon: %+v", e)
	}
	if e := s.Ready(s.now+crowdedTimeout+1, &s.status, 0); len(e.Finished) != 1 || b.Verdict.Fate != Busy {
		t.Fatalf("its fate is %v after %+v", b.Verdict.Fate, e)
	}
}
