package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// story is a trade in which most steps make possible what was not before.
func story(bill, credit string) []wish {
	return []wish{
		{member: "bank1", op: trade.OpIssueCredit, id: credit, to: "shipper2", file: "terms", expiry: "2990-01-01"},
		{member: "shipper1", op: trade.OpIssueBill, id: bill, to: "shipper3", file: "bill"},
		{member: "bank1", op: trade.OpAmend, id: credit, file: "longer", expiry: "2991-01-01"},
		{member: "shipper3", op: trade.OpTransfer, id: bill, to: "shipper2"},
		{member: "shipper2", op: trade.OpAcceptAmendment, id: credit},
		{member: "shipper2", op: trade.OpPresent, id: credit, drawing: "D1", bill: bill, percent: 20},
		{member: "bank1", op: trade.OpRefuse, id: credit, drawing: "D1"},
		{member: "shipper2", op: trade.OpWithdraw, id: credit, drawing: "D1"},
		{member: "bank2", op: trade.OpCertify, id: bill},
		{member: "shipper2", op: trade.OpSurrender, id: bill},
		{member: "shipper1", op: trade.OpAcceptSurrender, id: bill},
		{member: "shipper1", op: trade.OpIssueBill, id: bill, to: "shipper2", file: "amended", version: new(uint64)},
		{member: "bank1", op: trade.OpAmend, id: credit, file: "larger", percent: 150},
		{member: "shipper2", op: trade.OpPresent, id: credit, drawing: "D2", bill: bill, percent: 120},
		{member: "shipper2", op: trade.OpAcceptAmendment, id: credit},
		{member: "bank1", op: trade.OpHonour, id: credit, drawing: "D2"},
		{member: "bank1", op: trade.OpNoteBill, id: bill, file: "claim"},
		{member: "bank1", op: trade.OpSettle, id: credit, drawing: "D2"},
	}
}

// stray returns a step of the story out of its turn, and perhaps mistaken in other ways too.
func stray(random *rand.Rand, steps []wish, present func(wish) uint64) wish {
	w := steps[random.IntN(len(steps))]
	if w.version = nil; random.IntN(5) == 0 {
		w.member = steps[random.IntN(len(steps))].member
	}
	if w.file != "" && random.IntN(2) == 0 {
		w.file = "mistaken"
	}
	switch pins := random.IntN(3) > 0; {
	case pins && trade.NamesRef(w.op):
		w.ref = fmt.Sprint(w.id, "/", random.Uint32())
	case pins && !w.isIssue():
		w.version = new(max(present(w)+random.Uint64N(3), 1) - 1)
	}
	if random.IntN(3) == 0 {
		w.drawing = ""
	}
	return w
}

// answered is a call with the answer that it has had.
type answered struct {
	wish
	reply
}

// repeater holds the calls of one seed that can be repeated.
type repeater struct {
	*desk
	standing []answered // saved or refused
	waiting  []answered // not now
}

// note files an answer. After one that may have changed the ledger, every earlier answer must stand.
func (t *repeater) note(w wish, r reply) {
	switch {
	case r.Result == "unknown" || r.Result == "":
		t.Fatalf("%+v got no answer: %s", w, r.text)
	case r.again == nil || r.Result == "wrong call":
	case r.Result == "not now":
		t.waiting = append(t.waiting, answered{w, r})
	default:
		t.standing = append(t.standing, answered{w, r})
	}
	if r.Result == "saved" {
		t.repeatStanding()
	}
}

func (t *repeater) repeatStanding() {
	var group errgroup.Group
	group.SetLimit(8)
	for _, first := range t.standing {
		group.Go(func() error {
			later := first.again()
			// Once a credit has two drawings, a call that names neither is asked which it means.
			asked := first.Result == "refused" && later.Result == "wrong call" && first.drawing == "" && trade.NamesRef(first.op)
			if !asked && later.Result != first.Result || first.Result == "saved" && later.Position != first.Position {
				return fmt.Errorf("%s %+v\nwas %s at %d: %s\nand is now %s at %d: %s", trade.OpName(first.op), first.wish,
					first.Result, first.Position, first.text, later.Result, later.Position, later.text)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func (t *repeater) repeatWaiting() {
	waiting := t.waiting
	t.waiting = nil
	for _, call := range waiting {
		t.note(call.wish, call.again())
	}
}

func (t *repeater) play(through door, reader *client.Client, name string, seed uint64) {
	random, steps := rand.New(rand.NewPCG(seed, 0)), story("shipper1/"+name, "bank1/"+name)
	present := func(w wish) uint64 { return t.versionOf(reader, w) }
	for _, step := range steps {
		for range 2 {
			w := stray(random, steps, present)
			t.note(w, through(w))
		}
		if step.version != nil {
			step.version = new(present(step))
		}
		t.note(step, through(step))
		if random.IntN(4) == 0 { // not at every step, or the strays would always overtake the story
			t.repeatWaiting()
		}
	}
	for _, result := range []string{"saved", "refused"} {
		if others := slices.DeleteFunc(slices.Clone(t.standing), func(a answered) bool { return a.Result != result }); len(others) < 4 {
			t.Errorf("only %d calls were %s, which proves little", len(others), result)
		}
	}
}

func TestSavedAndRefusedStandAtEveryRepeat(t *testing.T) {
	d := newDesk(t)
	reader := d.client("auditor1")
	for _, way := range []struct {
		name  string
		door  door
		seeds uint64
	}{{name: "SDK", door: d.sdkDoor()}, {name: "GATEWAY", door: d.gatewayDoor()}, {name: "COMMAND", door: d.commandDoor(), seeds: 2}} {
		for seed := range cmp.Or(way.seeds, 8) {
			name := fmt.Sprint(way.name, seed)
			t.Run(name, func(t *testing.T) {
				(&repeater{desk: &desk{T: t, Network: d.Network, folder: d.folder, env: nil}}).play(way.door, reader, name, seed)
			})
		}
	}
}
