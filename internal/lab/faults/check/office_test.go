package check

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const creditID = "bank1/LC"

func billAt(i int, version uint64) []trade.BillVersion {
	return []trade.BillVersion{{ID: fmt.Sprint("shipper1/B", i), Version: version}}
}

func (s *story) terms(limit trade.Share) trade.CreditTerms {
	return trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: s.time().Add(time.Hour), Cap: limit}
}

// openCredit has the back office run, and shipper2 present two drawings of 60% under a credit of bank1.
func (s *story) openCredit() {
	s.Office = true
	s.audit()
	beneficiary := trade.Party{Member: "shipper2"}
	s.save("bank1", trade.IssueCredit(creditID, trade.CreditParties{Beneficiary: beneficiary, Nominated: "bank2", Confirming: "bank2"}, s.terms(trade.Whole)), 0)
	for i := range 2 {
		s.save("shipper1", trade.IssueBill(billAt(i, 0)[0].ID, 0, trade.BillTerms{Commitment: trade.Commitment{2}, Holder: beneficiary}), 0)
		s.save("shipper2", present(i, billAt(i, 1)), 0)
	}
}

func present(i int, bills []trade.BillVersion) entry.Write {
	return trade.Present(creditID, fmt.Sprint("present", i), trade.Presentation{Drawing: fmt.Sprint(i), Share: trade.Whole / 10 * 6, Bills: bills})
}

func honour(i int) entry.Write {
	return trade.HonourFor(creditID, fmt.Sprint("honour", i), fmt.Sprint(i), billAt(i, 2), trade.Party{})
}

func (s *story) deny(member string, write entry.Write) *record.Denial {
	s.Denials = append(s.Denials, record.Denial{Member: member, Body: write.Body(), Call: s.tick(), Size: s.tree.Size()})
	return &s.Denials[len(s.Denials)-1]
}

func (s *story) show(document string, value record.Fingerprint) {
	s.Reads = append(s.Reads, record.Read{Key: record.FingerprintOf(document), Value: value, Replayed: true, Size: s.tree.Size(), Call: s.tick(), Return: s.tick()})
}

func (s *story) audit() *record.Audit {
	size, root := s.tree.Size(), s.tree.Root()
	s.Audits = append(s.Audits, record.Audit{Begun: s.tick(), Size: size, Root: root, Exported: record.Copy{Size: size, Root: root}})
	return &s.Audits[len(s.Audits)-1]
}

// afterOpening makes each story begin with openCredit.
func afterOpening(doctorings []doctoring) []doctoring {
	for i, d := range doctorings {
		doctorings[i].tell = func(s *story) { s.openCredit(); d.tell(s) }
	}
	return doctorings
}

func TestCredits(t *testing.T) {
	broken := breaks(TradeRules)
	amend := func(s *story, limit trade.Share) { s.save("bank1", trade.Amend(creditID, 1, s.terms(limit)), 0) }
	accept := func(s *story, version uint64) { s.save("shipper2", trade.AcceptAmendment(creditID, version), 0) }
	both := func(s *story) { s.save("bank1", honour(0), 0); s.save("bank2", honour(1), 0) }
	withdraw := trade.Withdraw(creditID, "withdraw", "0", billAt(0, 2))
	try(t, afterOpening([]doctoring{
		{"one of two drawings fits", func(s *story) {
			s.save("bank1", honour(0), 0)
			s.deny("bank2", honour(1))
			s.show(creditID, record.CreditState("open", 1, 1e9, 6e8, 1, false))
			s.show("shipper1/B0", record.BillState("bank1", 3, false))
		}, nil},
		{"racing drawings pass the cap", both, broken},
		{"both fit a raised cap", func(s *story) { amend(s, 12e8); accept(s, 2); both(s) }, nil},
		{"they pass it by a billionth", func(s *story) { amend(s, 12e8-1); accept(s, 2); both(s) }, broken},
		{"they use a cap that is only proposed", func(s *story) { amend(s, 12e8); both(s) }, broken},
		{"they use one that the confirmer has not accepted", func(s *story) {
			s.save("bank2", trade.Confirm(creditID, 1), 0)
			s.save("bank1", trade.Amend(creditID, 2, s.terms(12e8)), 0)
			accept(s, 3)
			both(s)
		}, broken},
		{"the cap falls below what is drawn", func(s *story) { amend(s, 5e8); s.save("bank1", honour(0), 0); accept(s, 2) }, broken},
		{"both banks honour one drawing", func(s *story) {
			amend(s, 2e9)
			accept(s, 2)
			s.save("bank1", honour(0), 0)
			s.save("bank2", honour(0), 0)
		}, broken},
		{"the nominated bank honours what the issuer has refused", func(s *story) {
			s.save("bank1", trade.Refuse(creditID, "refuse", "0", trade.Commitment{}), 0)
			s.save("bank2", honour(0), 0)
		}, broken},
		{"it honours a late drawing", func(s *story) {
			s.now = s.now.Add(2 * time.Hour)
			s.save("shipper2", present(2, nil), 0)
			s.save("bank2", trade.Honour(creditID, "late", "2", nil), 0)
		}, broken},
		{"a bill that is paid for is presented again", func(s *story) {
			s.save("bank1", honour(0), 0)
			s.save("bank1", trade.Transfer("shipper1/B0", 3, trade.Party{Member: "shipper2"}), 0)
			s.save("shipper2", present(2, billAt(0, 4)), 0)
		}, broken},
		{"a stranger honours", func(s *story) { s.save("bank3", honour(0), 0) }, broken},
		{"a withdrawn drawing is honoured", func(s *story) { s.save("shipper2", withdraw, 0); s.save("bank1", honour(0), 0) }, broken},
		{"the other bank settles", func(s *story) {
			s.save("bank1", honour(0), 0)
			s.save("bank2", trade.Settle(creditID, "settle", "0"), 0)
		}, broken},
		{"a bill backs two drawings", func(s *story) { s.save("shipper2", present(2, billAt(0, 2)), 0) }, broken},
		{"a locked bill moves", func(s *story) { s.save("shipper2", trade.Transfer("shipper1/B0", 2, trade.Party{Member: "bank3"}), 0) }, broken},
		{"a credit with open drawings is cancelled", func(s *story) { s.save("bank1", trade.Cancel(creditID, 1), 0); accept(s, 2) }, broken},
		{"it is closed", func(s *story) { s.now = s.now.Add(2 * time.Hour); s.save("bank1", trade.Close(creditID, 1), 0) }, broken},
		{"a record skips a version", func(s *story) { s.save("bank1", trade.PutRecord("key", 1, nil, false), 0) }, broken},
		{"a drawing that fits is denied", func(s *story) { s.deny("bank1", honour(0)) }, broken},
		{"right clocks are said to disagree", func(s *story) { s.deny("bank1", honour(0)).Undecided = true }, broken},
		{"a denial is stale", func(s *story) { s.deny("bank1", honour(0)).Size = 2 }, broken},
		{"a denial is from the future", func(s *story) { s.deny("bank1", honour(0)).Size++ }, broken},
		{"a read shows half an honour", func(s *story) {
			s.save("bank1", honour(0), 0)
			s.show("shipper1/B0", record.BillState("shipper2", 2, true))
		}, breaks(ExactReads)},
	}))
}

func TestCargo(t *testing.T) {
	const id, part = "shipper1/B0", "shipper1/PART"
	broken, issuer, beneficiary := breaks(TradeRules), trade.Party{Member: "bank1"}, trade.Party{Member: "shipper2"}
	keep, reimburse := trade.Keep(creditID, "keep", "0", billAt(0, 3)), trade.Reimburse(creditID, "reimburse", "0", billAt(0, 3)...)
	forwarded := func(s *story) { s.save("bank2", honour(0), 0) }
	kept := func(s *story) {
		forwarded(s)
		s.save("bank1", trade.Dispute(creditID, "dispute", "0", trade.Commitment{}), 0)
		s.save("bank2", keep, 0)
	}
	replace := func(version uint64) entry.Write {
		return trade.Replace(billAt(0, version), []trade.IssuedBill{{ID: part, Holder: issuer}})
	}
	split := func(s *story) {
		forwarded(s)
		s.save("bank1", reimburse, 0)
		s.save("bank1", trade.Surrender(id, 4, true), 0)
		s.save("shipper1", replace(5), 0)
		s.save("bank1", trade.Transfer(part, 1, beneficiary), 0)
	}
	try(t, afterOpening([]doctoring{
		{"a bill passes to the issuer, is split and comes back", func(s *story) { split(s); s.save("shipper2", trade.Return(part, 2, trade.Restored{Holder: issuer}), 0) }, nil},
		{"it is kept after a dispute", func(s *story) { kept(s); s.deny("bank1", reimburse) }, nil},
		{"an honour frees it", func(s *story) { s.save("bank2", trade.Honour(creditID, "old", "0", billAt(0, 2)), 0) }, broken},
		{"the nominated bank gives it away", func(s *story) { forwarded(s); s.save("bank2", trade.Transfer(id, 3, beneficiary), 0) }, broken},
		{"it is kept with no dispute", func(s *story) { forwarded(s); s.save("bank2", keep, 0) }, broken},
		{"the issuer pays and does not get it", func(s *story) { forwarded(s); s.save("bank1", trade.Reimburse(creditID, "old", "0"), 0) }, broken},
		{"the issuer repays a confirmer that has paid nothing", func(s *story) {
			forwarded(s)
			s.save("bank1", trade.Event{Op: trade.OpReimburse, Document: creditID, Ref: "r", Drawing: "0", Bills: billAt(0, 3), ToConfirmer: true}.Write(), 0)
		}, broken},
		{"both keep and reimburse win", func(s *story) { kept(s); s.save("bank1", reimburse, 0) }, broken},
		{"a reimbursement is denied", func(s *story) { forwarded(s); s.deny("bank1", reimburse) }, broken},
		{"a live bill is replaced", func(s *story) { s.save("bank1", honour(0), 0); s.save("shipper1", replace(3), 0) }, broken},
		{"a part is paid for again", func(s *story) {
			split(s)
			s.save("shipper2", present(2, []trade.BillVersion{{ID: part, Version: 2}}), 0)
		}, broken},
		{"a purchase is returned", func(s *story) {
			s.save("bank1", honour(0), 0)
			s.save("bank1", trade.Return(id, 3, trade.Restored{Holder: beneficiary}), 0)
		}, broken},
	}))
}

func TestFeeds(t *testing.T) {
	// The credit is at position 2, its bills at 4 and 8, and their drawings at 6 and 10.
	page := func(member string, from, next uint64, positions ...uint64) func(s *story) {
		return func(s *story) {
			s.Pages = append(s.Pages, record.Page{Member: member, From: from, Next: next, Positions: positions})
		}
	}
	broken := breaks(FeedsWhole)
	try(t, afterOpening([]doctoring{
		{"a party's feed", page("bank2", 0, 12, 2, 6, 10), nil},
		{"a carrier's", page("shipper1", 5, 12, 6, 8, 10), nil},
		{"a stranger's", page("bank3", 0, 12), nil},
		{"everyone's", page("", 3, 6, 3, 4, 5), nil},
		{"a gap", page("bank2", 0, 12, 2, 10), broken},
		{"a gap at the end of a page", page("bank2", 0, 11, 2, 6), broken},
		{"a gap in everyone's", page("", 3, 6, 4, 5), broken},
		{"a repeat from the page before", page("bank2", 7, 12, 6, 10), broken},
		{"a stream goes back", page("bank2", 11, 7, 6), broken},
		{"another's event", page("bank3", 0, 12, 2), broken},
		{"a page runs past the ledger", page("bank3", 0, 13), broken},
		{"a flipped bit is served", func(s *story) {
			page("bank1", 2, 3, 2)(s)
			s.entries[2][9] ^= 1
			s.Pages[0].Leaves = []record.Fingerprint{record.FingerprintOf(string(s.entries[2]))}
			s.entries[2][9] ^= 1
		}, broken},
	}))
}

func TestASuccessorsFeed(t *testing.T) {
	// bank3 succeeds bank2, which is a party to the credit. The page ends before the vote.
	page := func(voteFirst bool, positions ...uint64) func(s *story) {
		return func(s *story) {
			begun := s.tick()
			change := governance.MemberChange{Remove: []string{"bank2"}, Succeed: []governance.Succession{{Leaver: "bank2", Successor: "bank3"}}}
			if s.vote(governance.Action{Members: change}, 12); voteFirst {
				begun = s.tick()
			}
			s.Pages = append(s.Pages, record.Page{Member: "bank3", Next: 12, Positions: positions, Begun: begun})
		}
	}
	try(t, afterOpening([]doctoring{
		{"it has the leaver's events", page(true, 2, 6, 10), nil},
		{"it lacks them", page(true), breaks(FeedsWhole)},
		{"it lacks one", page(true, 2, 10), breaks(FeedsWhole)},
		{"it began before the vote", page(false), nil},
		{"it began before the vote, and was answered after it", page(false, 2, 6, 10), nil},
	}))
}

func TestListsAndCheckpoints(t *testing.T) {
	// shipper2 gets B0 at position 4 and B1 at 8. They are locked at 6 and 10.
	free, locked := record.BillState("shipper2", 1, false), record.BillState("shipper2", 2, true)
	b0, b1 := record.Held{ID: "shipper1/B0", State: locked}, record.Held{ID: "shipper1/B1", State: locked}
	answer := func(s *story, size uint64) record.Answer {
		return record.Answer{Session: 1, Size: size, Call: s.tick(), Return: s.tick()}
	}
	list := func(s *story, size uint64, bills ...record.Held) *record.List {
		s.Lists = append(s.Lists, record.List{Answer: answer(s, size), Member: "shipper2", Bills: bills})
		return &s.Lists[len(s.Lists)-1]
	}
	checkpoint := func(s *story, size uint64) *record.Answer {
		s.Checkpoints = append(s.Checkpoints, answer(s, size))
		return &s.Checkpoints[len(s.Checkpoints)-1]
	}
	inexact := breaks(ExactReads)
	try(t, afterOpening([]doctoring{
		{"sound ones", func(s *story) {
			list(s, 4)
			list(s, 5, record.Held{ID: b0.ID, State: free})
			list(s, 8, b0)
			checkpoint(s, 12).Linearizable = true
			list(s, 12, b0).Through = b0.ID
			list(s, 12, b1).After = b0.ID
		}, nil},
		{"a list lacks a bill that had joined", func(s *story) { list(s, 12, b0) }, inexact},
		{"it lacks one that left later", func(s *story) { s.save("bank1", honour(0), 0); list(s, 12, b1) }, inexact},
		{"it has one that had left", func(s *story) { s.save("bank1", honour(0), 0); list(s, 14, b0, b1) }, inexact},
		{"it has a later row", func(s *story) { list(s, 6, b0) }, inexact},
		{"a page skips a bill", func(s *story) { list(s, 12, b1).Through = b1.ID }, inexact},
		{"it is from the future", func(s *story) { list(s, 13, b0, b1) }, inexact},
		{"a linearizable list is stale", func(s *story) { list(s, 8, b0).Linearizable = true }, breaks(FreshReads)},
		{"a linearizable checkpoint is stale", func(s *story) { checkpoint(s, 8).Linearizable = true }, breaks(FreshReads)},
		{"a list is behind a checkpoint", func(s *story) { checkpoint(s, 12); list(s, 8, b0) }, breaks(SessionsAdvance)},
		{"a checkpoint is behind a list", func(s *story) { list(s, 12, b0, b1); checkpoint(s, 8) }, breaks(SessionsAdvance)},
	}))
}

func TestAuditsAndRepairs(t *testing.T) {
	broken := breaks(AuditAgrees)
	try(t, afterOpening([]doctoring{
		{"a sound audit and repair", func(s *story) { s.audit(); s.Flips = []record.Flip{{}} }, nil},
		{"no audit", func(s *story) { s.Audits = nil }, broken},
		{"the audit fails", func(s *story) { s.audit().Failure = "exit status 1" }, broken},
		{"it passes another root", func(s *story) { s.audit().Root[0]++ }, broken},
		{"the export has other entries", func(s *story) { s.audit().Exported.Root[0]++ }, broken},
		{"it stops early", func(s *story) { s.Audits[0].Begun = s.tick() }, broken},
		{"damage stays", func(s *story) { s.Flips = []record.Flip{{Lasting: "no sound copy"}} }, breaks(DamageRepaired)},
	}))
}
