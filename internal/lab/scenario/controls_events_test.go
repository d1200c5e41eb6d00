package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/trade"
)

// everyEvent is a story that has each event of trade. A line is a member, an event, its document, and then the fields of a wish.
const everyEvent = `
	bank2 credit.issue bank2/SHORT to=bank1 file=terms expiry=soon
	shipper1 bill.issue shipper1/A to=bank1 file=a
	bank1 bill.note shipper1/A file=note
	bank1 bill.certify shipper1/A
	bank1 bill.pledge shipper1/A
	bank1 bill.release shipper1/A
	bank1 bill.offer shipper1/A to=bank2
	bank1 bill.retract shipper1/A
	bank1 bill.offer shipper1/A to=bank2
	bank2 bill.decline shipper1/A
	bank1 bill.offer shipper1/A to=bank2 against=payment
	bank2 bill.take shipper1/A
	bank2 bill.unwind shipper1/A
	bank1 bill.paid shipper1/A
	bank2 bill.endorse shipper1/A to=bank1
	bank2 bill.transfer shipper1/A to=bank1
	bank1 bill.surrender-for-paper shipper1/A
	shipper1 bill.reject shipper1/A
	bank1 bill.surrender shipper1/A
	shipper1 bill.accept shipper1/A
	shipper1 bill.issue shipper1/A to=bank1 file=amended
	bank2 credit.issue bank2/L to=bank1 file=terms expiry=2037-01-01 bank=bank3
	bank3 credit.advise bank2/L
	bank3 credit.confirm bank2/L
	bank2 credit.amend bank2/L file=more expiry=2038-01-01
	bank1 credit.accept bank2/L
	bank3 credit.accept bank2/L
	bank2 credit.cancel bank2/L
	bank1 credit.reject bank2/L
	bank2 credit.note bank2/L file=note
	bank1 credit.present bank2/L drawing=1 bill=shipper1/A percent=100
	bank3 credit.refuse bank2/L drawing=1
	bank1 credit.withdraw bank2/L drawing=1
	bank1 credit.present bank2/L drawing=2 bill=shipper1/A percent=50
	bank3 credit.honour bank2/L drawing=2
	bank3 credit.settle bank2/L drawing=2
	bank2 credit.dispute bank2/L drawing=2
	bank2 credit.reimburse bank2/L drawing=2
	bank2 bill.surrender shipper1/A
	shipper1 bill.replace shipper1/A to=B file=b
	shipper1 bill.issue shipper1/C to=bank2 file=c
	bank2 bill.return shipper1/C
	shipper1 bill.issue shipper1/C to=bank1 file=c
	bank1 credit.present bank2/L drawing=3 bill=shipper1/C percent=50
	bank3 credit.honour bank2/L drawing=3
	bank2 credit.dispute bank2/L drawing=3
	bank3 credit.keep bank2/L drawing=3
	bank1 record.put k
	bank2 credit.close bank2/SHORT`

func parseWishes(story string) (wishes []wish) {
	for line := range strings.Lines(strings.TrimSpace(story)) {
		wishes = append(wishes, parseWish(line))
	}
	return wishes
}

func parseWish(line string) wish {
	words, fields := strings.Fields(line), map[string]string{}
	for _, word := range words[3:] {
		name, value, _ := strings.Cut(word, "=")
		fields[name] = value
	}
	w := wish{
		member: words[0], id: words[2], to: fields["to"], file: fields["file"], drawing: fields["drawing"], bill: fields["bill"],
		expiry: fields["expiry"], bank: fields["bank"], againstPayment: fields["against"] != "",
	}
	w.percent, _ = strconv.Atoi(fields["percent"])
	for trade.EventName(w.op) != words[1] {
		w.op++
	}
	return w
}

// waiting returns the ids of a member's instructions that wait.
func (d *desk) waiting(reader *client.Client, member string) (ids []string) {
	for _, item := range must(reader.Instructions(d.Context(), client.Read{}, client.ListQuery{Member: member})).Items {
		ids = append(ids, item.Instruction.ID)
	}
	return ids
}

// checkersDesk gives members a second key, and returns the desk at which they act under that.
func (d *desk) checkersDesk(demand string, members ...string) *desk {
	for _, member := range members {
		d.shell(member, "tidewater member key add checkers/"+member+" && tidewater member controls --needs-approval "+demand, 0)
	}
	checkers := *d
	checkers.profiles = d.path("checkers")
	return &checkers
}

var allDoors = map[string]func(*desk) door{"sdk": (*desk).sdkDoor, "command": (*desk).commandDoor, "gateway": (*desk).gatewayDoor}

func (d *desk) replied(r reply, result, words string) reply {
	d.Helper()
	if r.Result != result || !strings.Contains(r.text, words) {
		d.Fatalf("got %s, and not %s with %q: %s", r.Result, result, words, r.text)
	}
	return r
}

// Each event is filed, cancelled, renewed and approved, and its sender repeats it in between.
func TestEveryEventUnderDualControl(t *testing.T) {
	for name, open := range allDoors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t)
			checker := open(d.checkersDesk("all", "shipper1", "bank1", "bank2", "bank3"))
			clerk, reader, seen := open(d), d.client("auditor1"), map[entry.Op]bool{}
			var soon time.Time
			for i, w := range parseWishes(everyEvent) {
				if w.expiry == "soon" {
					soon = time.Now().Add(20 * time.Second)
					w.expiry = soon.UTC().Format(time.RFC3339)
				} else if w.op == trade.OpClose {
					time.Sleep(time.Until(soon))
				}
				if seen[w.op] = true; trade.NamesVersion(w.op) {
					w.version = new(d.versionOf(reader, w))
				} else {
					w.ref = fmt.Sprint("event-", i)
				}
				d.fileAndApprove(clerk, checker, reader, w)
			}
			for op := range entry.FirstGovernanceOp {
				if kind := trade.KindOf(op); kind != 0 && kind != trade.KindInstruction && !seen[op] {
					t.Errorf("the story lacks %s", trade.EventName(op))
				}
			}
			d.script(`
				auditor1 0 export --out ledger
				auditor1 0 audit ledger`)
		})
	}
}

func (d *desk) fileAndApprove(clerk, checker door, reader *client.Client, w wish) {
	filed := d.replied(clerk(w), "not now", "second key")
	ids := d.waiting(reader, w.member)
	d.equal("the instructions that wait", len(ids), 1)
	step := func(op entry.Op, version uint64) wish {
		return wish{member: w.member, op: op, id: ids[0], version: &version}
	}
	d.replied(clerk(step(trade.OpApprove, 1)), "refused", "another key")
	d.replied(checker(step(trade.OpCancelInstruction, 1)), "saved", "")
	d.replied(filed.again(), "not now", "cancelled")
	d.replied(checker(step(trade.OpApprove, 1)), "refused", "")
	d.replied(clerk(step(trade.OpFileInstruction, 2)), "saved", "")
	approved := d.replied(checker(step(trade.OpApprove, 3)), "saved", "")
	d.equal("the position of the repeat", d.replied(filed.again(), "saved", "").Position, approved.Position)
	in := must(reader.Instruction(d.Context(), client.Read{}, ids[0]))
	d.equal("the instruction", []any{in.Name, in.State, in.FiledBy, in.EndedBy, in.ChangedAt}, []any{trade.EventName(w.op), "approved", 1, 2, approved.Position})
}

func TestACancelledCallStaysCancelled(t *testing.T) {
	for name, open := range allDoors {
		for _, version := range []int{4, governance.StrictControls.Version()} {
			t.Run(fmt.Sprint(name, " under version ", version), func(t *testing.T) {
				t.Parallel()
				d := newDeskOn(t, localnet.Options{Nodes: 3, Apply: version})
				clerk, reader := open(d), d.client("auditor1")
				d.script(`
					shipper1 0 bill issue --file samples/cover.txt --number A --holder bank1 --blank
					bank2 0 credit issue --file samples/credit.txt --number L --beneficiary bank1 --expiry 2037-01-01
					bank1 0 member controls --needs-approval bill.transfer,bill.certify`)
				transfer, present, certify := parseWish("bank1 bill.transfer shipper1/A to=bank2"), parseWish("bank1 credit.present bank2/L bill=shipper1/A percent=100"), parseWish("bank1 bill.certify shipper1/A")
				transfer.version, present.ref, certify.ref = new(uint64(1)), "present", "certify"
				send := func(words string, wishes ...wish) {
					t.Helper()
					for _, w := range wishes {
						d.replied(clerk(w), "not now", words)
					}
				}
				send("second key", transfer, present, certify)
				for _, id := range d.waiting(reader, "bank1") {
					d.shell("bank1", "tidewater instruction cancel "+id, 0)
				}
				d.script(`bank1 0 member controls --needs-approval none`)
				send("cancelled", transfer, present, certify)
				d.script(`
					bank1 0 bill pledge shipper1/A
					bank1 0 bill release shipper1/A`)
				send("cancelled", present)
				d.script(`bank1 0 member controls --needs-approval all`)
				send("cancelled", present, certify)
				d.equal("the instructions that wait", d.waiting(reader, "bank1"), []string{})
			})
		}
	}
}

func TestARepeatFindsItsPresentationHoweverItsBillsHaveChanged(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank1 --blank
		shipper1 0 bill issue --file samples/cover.txt --number A --holder bank1 --blank
		bank2 0 credit issue --file samples/credit.txt --number L --beneficiary bank1 --expiry 2037-01-01
		bank1 0 member controls --needs-approval bill.transfer`)
	c, bills := d.client("bank1"), []string{"shipper1/B", "shipper1/A"}
	var filed []string
	for round := range 15 { // which fills pages of both histories
		filed = append(filed, "")
		for ref := range filed {
			_, err := c.Present(t.Context(), "bank2/L", client.Presentation{Share: 1, Bills: bills}, client.WithRef(fmt.Sprint(ref)))
			answer, _ := errors.AsType[*client.Error](err)
			filed[ref] = cmp.Or(filed[ref], answer.Instruction)
			d.equal("the answer", []string{answer.Rule, answer.Instruction}, []string{client.RuleAwaitingApproval, filed[ref]})
		}
		for range 2 {
			must(c.Pledge(t.Context(), bills[round%3%2]))
			must(c.Do(t.Context(), client.Action{Event: trade.Event{Op: trade.OpRelease, Document: bills[round%3%2]}}))
		}
	}
	d.equal("the instructions that wait", len(d.waiting(c, "bank1")), len(filed))
}
