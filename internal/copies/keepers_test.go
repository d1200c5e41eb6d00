package copies

import (
	"math/bits"
	"strings"
	"testing"
)

func TestEveryMajorityKeepsADroppedPackOnSomeDisk(t *testing.T) {
	span, names := Span{First: 100, End: 200}, strings.Fields("a b c d e f g h i j k")
	gap := []Span{{First: 199, End: 250}}
	justMiss := []Holding{{Keeper: true, Commit: 199}, {Keeper: true, Commit: 300, Holes: gap}, {Keeper: true, Commit: 300, Dropped: gap}, {Commit: 300}, {}}
	for voters := 3; voters <= 9; voters++ {
		for keepers := range uint(1) << voters {
			holdings := map[string]Holding{}
			for i, name := range names { // Those past the voters are keepers too.
				if holdings[name] = justMiss[i%len(justMiss)]; i >= voters || keepers>>i&1 == 1 {
					holdings[name] = Holding{Keeper: true, Commit: 300, Holes: []Span{{End: 100}, {First: 200, End: 250}}}
				}
			}
			majorityLacks := 2*(voters-bits.OnesCount(keepers)) > voters
			if MayDrop(span, names[:voters], holdings) == majorityLacks {
				t.Errorf("with the keepers %b of %d voters, MayDrop is %t", keepers, voters, majorityLacks)
			}
		}
	}
}

func TestAPackIsTakenBackOnlyIfTheKeepersCannotDo(t *testing.T) {
	span, voters := Span{End: 100}, []string{"a", "b", "c", "d"}
	keeper, wiped := Holding{Keeper: true, Commit: 100}, Holding{Keeper: true}
	dropped, undropped := Holding{Commit: 100, Dropped: []Span{span}}, Holding{Commit: 100}
	for name, c := range map[string]struct {
		holdings       map[string]Holding
		takeBack, warn bool
	}{
		"half are keepers":         {map[string]Holding{"a": dropped, "b": dropped, "c": keeper, "d": keeper}, false, false},
		"a keeper is down":         {map[string]Holding{"a": dropped, "b": dropped, "c": keeper}, false, false},
		"a keeper has a new disk":  {map[string]Holding{"a": dropped, "b": dropped, "c": keeper, "d": wiped}, false, false},
		"a keeper has given up":    {map[string]Holding{"a": dropped, "b": dropped, "c": keeper, "d": undropped}, false, true},
		"a keeper has been ousted": {map[string]Holding{"a": dropped, "b": dropped, "c": keeper, "d": dropped, "retired": keeper}, true, true},
	} {
		if takeBack, warn := MustTakeBack(span, voters, c.holdings), TooFewKeepers(voters, c.holdings); takeBack != c.takeBack || warn != c.warn {
			t.Errorf("%s: MustTakeBack is %t, and TooFewKeepers %t", name, takeBack, warn)
		}
	}
}
