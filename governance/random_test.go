package governance_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

var seeds = flag.Uint64("seeds", 30, "random histories to play")

func TestRandomHistoriesNeverHandControlToOneMember(t *testing.T) {
	outcomes := map[governance.State]int{}
	for seed := range effort.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newWorld(t, 6, 5), rand.New(rand.NewPCG(seed, 0))
			var made []merkle.Hash
			for range 80 {
				before := w.roster
				switch random.IntN(6) {
				case 0:
					_ = w.transition()
				case 1:
					_ = w.handover()
				case 2, 3:
					if hash, err := w.tryPropose(w.randomAction(random)); err == nil {
						made = append(made, hash)
					}
				default:
					if len(made) > 0 {
						w.carry(made[len(made)-1-random.IntN(min(3, len(made)))])
					}
				}
				w.checkInvariants(before)
			}
			_, _, _ = w.handover(), w.transition(), w.handover()
			for _, hash := range made {
				outcomes[w.proposal(hash).State]++
			}
		})
	}
	t.Log(outcomes)
	if outcomes[governance.Passed] > 0 || outcomes[governance.Applied] == 0 || outcomes[governance.Rejected] == 0 || outcomes[governance.Lapsed] == 0 {
		t.Errorf("once every change is carried out, the proposals are %v", outcomes)
	}
}

func (w *world) randomAction(random *rand.Rand) (a governance.Action) {
	member := func() string { return w.roster.Members[random.IntN(len(w.roster.Members))].Name }
	node := func() string {
		return w.roster.Nodes[len(w.roster.Nodes)-1-random.IntN(min(8, len(w.roster.Nodes)))].Name
	}
	fresh := func() governance.Admission { return w.NewNode(fmt.Sprint("n", len(w.Nodes)+1), member()).Admission }
	for range 1 + random.IntN(2) {
		switch class := governance.Classes[random.IntN(3)]; random.IntN(10) {
		case 0, 1:
			a.Nodes.Add = append(a.Nodes.Add, fresh())
		case 2, 3, 4:
			a.Nodes.Retire = append(a.Nodes.Retire, node())
		case 5:
			a.Nodes.Observe = append(a.Nodes.Observe, fresh())
		case 6:
			a.Nodes.Promote = append(a.Nodes.Promote, node())
		case 7:
			a.Members.Remove = append(a.Members.Remove, member())
		case 8:
			a.Members.Admit = append(a.Members.Admit, w.NewMember(fmt.Sprint("m", len(w.Members)), class).Card)
		case 9:
			rule := governance.Rule{Count: 1 + random.IntN(7)}
			if least := random.IntN(3); least > 0 {
				rule.Minimums = map[governance.Class]int{class: least}
			}
			a.Rules = setRule(governance.Kinds[random.IntN(len(governance.Kinds))], rule).Rules
		}
	}
	return a
}

// checkInvariants asks of each member in turn what it could do alone, where the code reckons with counts.
func (w *world) checkInvariants(before *governance.Roster) {
	r, members := w.roster, w.roster.Electorate()
	sets := []entry.NodeSet{r.Current, r.Intended()}
	for i, m := range members {
		if all := r.Threshold(governance.Kinds...); !all.MetBy(slices.Delete(slices.Clone(members), i, i+1)) {
			w.t.Fatalf("%s can block", m.Name)
		}
		for _, kind := range governance.Kinds {
			if r.Threshold(kind).MetBy(members[i : i+1]) {
				w.t.Fatalf("%s can pass a %s proposal", m.Name, kind)
			}
		}
		for _, set := range sets {
			others := slices.DeleteFunc(slices.Clone(set.Voters), func(v entry.Voter) bool { return v.Owner == m.Name })
			if len(set.Voters) < 3 || len(others) < set.Majority() || len(set.Voters)-len(others) >= set.Majority() {
				w.t.Fatalf("%s controls %v", m.Name, set.Voters)
			}
		}
	}
	for i, n := range r.Nodes {
		counts := r.Current.Has(n.Name) || r.Next != nil && r.Next.Has(n.Name)
		leaving := r.Next != nil && r.Current.Has(n.Name) && !r.Next.Has(n.Name)
		wasRetired := i < len(before.Nodes) && before.Nodes[i].Role == governance.Retired
		if counts != (n.Role == governance.Voter) || (!counts && r.Intended().Has(n.Name)) != (n.Role == governance.Joiner) ||
			wasRetired && n.Role != governance.Retired || leaving && r.Intended().Has(n.Name) {
			w.t.Fatalf("%s is %s under %v, %v and %v", n.Name, n.Role, r.Current, r.Next, r.Target)
		}
	}
}

func FuzzApply(f *testing.F) {
	start, random := newWorld(f, 6, 5), rand.New(rand.NewPCG(1, 0))
	open := start.propose(retire("n5"))
	key := governancetest.ProveKey(start.Genesis.ID(), "bank1", start.NewKey("new"))
	writes := []entry.Write{
		governance.Vote(open, true), governance.Withdraw(open), governance.SetAddress("ref", "n1", "a.example:1"),
		governance.ChangeKeys("ref", governance.KeyChange{Add: []governance.NewKey{key}, Revoke: []uint32{1}}),
		governance.PublishKeys("ref", governance.SealingKeys{ReadingKey: []byte{1}, NumberKey: make([]byte, governance.NumberKeySize)}),
	}
	for range 20 {
		action := start.randomAction(random)
		for _, proof := range start.Prove(start.roster, action) {
			start.must(start.write(proof.Member, proof.Write))
			writes = append(writes, proof.Write)
		}
		step, _ := start.Propose("bank1", action)
		writes = append(writes, step.Write)
	}
	for _, write := range writes {
		f.Add(byte(write.Op), write.Document, write.Payload)
	}
	f.Fuzz(func(t *testing.T, op byte, document string, payload []byte) {
		w, write := *start, entry.Write{Op: entry.Op(op), Document: document, Ref: "ref", Payload: payload}
		w.t = t
		governance.Describe(write)
		// A proposal gets its right id, and its votes, or the fuzzer would never get past the hash.
		var motion governance.Motion
		var hash merkle.Hash
		if write.Op == governance.OpPropose && governance.UnmarshalFile(payload, &motion) == nil {
			write, hash = governance.Propose(w.Genesis.ID(), "bank1", "ref", motion)
		}
		err := w.write("bank1", write)
		if _, denied := errors.AsType[*rules.Denial](err); err != nil && !denied {
			t.Fatalf("%v is no denial", err)
		}
		if err == nil && write.Op == governance.OpPropose {
			if state := w.proposal(w.carry(hash)).State; state != governance.Passed && state != governance.Applied {
				t.Fatalf("a valid proposal that all voted for is %s", state)
			}
		}
		w.checkInvariants(start.roster)
	})
}
