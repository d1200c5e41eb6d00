package trade

import (
	"flag"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

var wide = flag.Bool("wide", false, "also explore the large scenes, which takes minutes")

// A scene is a small world, in which each member tries each event in each state.
type scene struct {
	name             string
	members, leavers []string // any one of the leavers may leave
	successors       []string // any of its class may then succeed it, and be replaced by another
	rises            bool     // it begins under version 1, and may rise to the newest in any state
	answers          bool     // honours may be reimbursed and disputed
	bills            int
	parties          []Party // who may be given a bill
	titles           bool    // bills may be other than blank, and be pledged and certified
	offers           bool    // bills may be offered, and switched to paper
	credits          []CreditParties
	drawings         int           // of each credit
	amendments       []CreditTerms // if there are any, credits may also be advised and cancelled
}

// The ledger time is 10, then 20, then 30. A drawing is for Whole, so a credit starts with room for two.
var (
	billIDs, creditIDs    = []string{"carrier/A", "carrier/B"}, []string{"bank1/LC", "bank3/LC"}
	firstTerms            = CreditTerms{Expiry: 15, Cap: 2 * Whole}
	lowered, extended     = CreditTerms{Expiry: 15, Cap: Whole}, CreditTerms{Expiry: 25, Cap: 2 * Whole}
	exporter, bank1       = Party{"exporter", ""}, Party{"bank1", ""}
	carrier               = Party{"carrier", ""}
	bank2, bank2a, bank2b = Party{"bank2", ""}, Party{"bank2", "a"}, Party{"bank2", "b"}
)

func scenes() []scene {
	all, changes := []string{"bank1", "bank2", "exporter", "bank3", "carrier"}, []CreditTerms{lowered, extended}
	plain, confirmed := CreditParties{exporter, "bank2", "", ""}, CreditParties{exporter, "bank2", "", "bank3"}
	few, odd := []string{"bank1", "bank2", "exporter", "carrier"}, CreditParties{Party{"bank1", "a"}, "bank1", "bank2", "bank2"}
	banks, both := []string{"bank1", "bank2", "bank3"}, CreditParties{exporter, "bank2", "", "bank2"}
	one := func(parties ...CreditParties) []CreditParties { return parties }
	resold := one(CreditParties{Beneficiary: exporter}, CreditParties{Beneficiary: bank2a})
	list := []scene{
		{name: "one bill", members: few, leavers: few, bills: 1, parties: []Party{exporter, bank1, bank2a, bank2b}, titles: true},
		{name: "amendments", members: all[:4], credits: one(confirmed), drawings: 1, amendments: changes[1:]},
		{name: "no confirmation asked", members: all[:3], leavers: all[:3], credits: one(plain), drawings: 1, amendments: changes},
		{name: "two drawings", members: []string{"bank1", "exporter"}, credits: resold[:1], drawings: 2, amendments: []CreditTerms{lowered, firstTerms}},
		{name: "the issuer in other parts", members: all[:2], leavers: all[:2], credits: one(odd), drawings: 1, answers: true},
		{name: "titles under a credit", members: few, leavers: few[:1], bills: 1, parties: []Party{exporter, bank1}, titles: true, credits: resold[:1], drawings: 1},
		{name: "customers", members: few, bills: 1, parties: []Party{bank2a, bank2b}, credits: one(CreditParties{bank2a, "bank2", "", ""}), drawings: 2},
		{name: "two credits", members: all, bills: 1, parties: []Party{exporter}, credits: one(plain, CreditParties{exporter, "", "bank2", ""}), drawings: 1},
		{name: "back to back", members: all, bills: 1, parties: []Party{exporter, bank2a}, credits: resold, drawings: 1},
		{name: "offers", members: few, leavers: few[1:3], bills: 1, parties: []Party{exporter, bank2a, bank2b}, titles: true, offers: true},
		{name: "offers under a credit", members: few, bills: 1, parties: []Party{exporter, bank2}, offers: true, credits: resold[:1], drawings: 1},
		{name: "offers and successors", members: few, leavers: few[:3], successors: few, bills: 1, parties: []Party{exporter, bank1, bank2}, offers: true},

		{name: "a bill and successors", members: few, leavers: few, successors: few, bills: 1, parties: []Party{exporter, bank1, bank2a}, titles: true},
		{name: "a credit and successors", members: all[:4], leavers: banks, successors: banks, credits: one(confirmed), drawings: 1, answers: true},
		{
			name: "a seller buys its buyer", members: []string{"bank1", "bank3", "exporter", "carrier"}, leavers: []string{"exporter"}, successors: []string{"carrier"},
			bills: 1, parties: []Party{exporter, carrier}, credits: one(resold[0], CreditParties{Beneficiary: carrier}), drawings: 1,
		},
		{name: "a bill across the rise", rises: true, members: few, leavers: few, bills: 1, parties: []Party{exporter, bank1, bank2a}, titles: true},
		{name: "a credit across the rise", rises: true, members: all[:3], credits: one(plain), drawings: 1, amendments: changes[1:], answers: true},
		{name: "a confirmer across the rise", rises: true, members: all[:4], leavers: banks, successors: banks[:2], credits: one(confirmed), drawings: 1},
		{name: "a payer succeeds the issuer", rises: true, members: all[:3], leavers: all[:1], successors: all[1:2], credits: one(both), drawings: 1, answers: true},
		{name: "payments across the rise", rises: true, members: few, bills: 1, parties: []Party{exporter}, credits: one(plain), drawings: 2},
	}
	if !*wide {
		return list
	}
	return append(list,
		scene{name: "amendments and leavers", members: all[:4], leavers: all[:4], credits: one(confirmed), drawings: 1, amendments: changes},
		scene{name: "two confirmed drawings", members: all[:3], credits: one(both), drawings: 2, amendments: []CreditTerms{lowered, firstTerms}},
		scene{name: "the issuer in other parts amends", members: all[:2], leavers: all[:2], credits: one(odd), drawings: 1, amendments: changes, answers: true},
		scene{name: "wide amendments", members: all[:4], leavers: all[:1], credits: one(confirmed), drawings: 2, amendments: changes},
		scene{name: "wide titles", members: few, leavers: few, bills: 1, parties: []Party{exporter, bank1, bank2}, titles: true, credits: one(plain), drawings: 1},
		scene{name: "two bills", members: few, bills: 2, parties: []Party{exporter}, credits: one(plain), drawings: 2},
		scene{name: "wide back to back", members: all, bills: 1, parties: []Party{exporter, bank2a}, credits: resold, drawings: 2},
		scene{name: "wide rise", rises: true, members: all[:4], leavers: banks, successors: banks, credits: one(both), drawings: 1, amendments: changes, answers: true},
		scene{name: "wide successors", rises: true, members: few, leavers: few, successors: few, bills: 1, parties: []Party{exporter, bank2}, credits: one(both), drawings: 1, answers: true},
	)
}

// A move is a member's event, whose versions are filled in from the state, or else a change around it.
type move struct {
	change change
	who    string // in whose name it acts, or whom the change is about
	signer string
	Event
	lie  func(*Claim) // of a certify event: how its claim differs from the truth
	row  int          // of its bill, credit or drawing
	pins uint8        // the rows whose versions it names
}

type change string

const (
	timePasses change = "time passes an expiry"
	lapses     change = "the offer lapses"
	leaves     change = "leaves"
	succeeds   change = "is made the successor"
	rises      change = "the newest version comes into force"
)

var lies = []func(*Claim){
	func(c *Claim) { *c = Claim{} },
	func(c *Claim) { c.Pledged = !c.Pledged },
	func(c *Claim) { c.Holder = exporter },
	func(c *Claim) { c.Endorsee = Party{} },
	func(c *Claim) { c.State, c.Credit, c.Drawing = Active, "", "" },
}

func classOf(member string) governance.Class {
	if strings.HasPrefix(member, "bank") {
		return governance.Bank
	}
	return governance.Shipper
}

// The rows of a state are two bills, two credits, and two drawings of each credit.
const creditRow, drawingRow, rowCount = 2, 4, 8

var rowKeys = [rowCount][]byte{BillKey(billIDs[0]), BillKey(billIDs[1]), CreditKey(creditIDs[0]), CreditKey(creditIDs[1]),
	DrawingKey(creditIDs[0], "1"), DrawingKey(creditIDs[0], "2"), DrawingKey(creditIDs[1], "1"), DrawingKey(creditIDs[1], "2")}

func (s *scene) moves() []move {
	moves := []move{{change: timePasses}, {change: rises}, {change: lapses}}
	var lie func(*Claim)
	add := func(row int, e Event, members []string, ops ...entry.Op) {
		for _, e.Op = range ops {
			m := move{Event: e, row: row, lie: lie}
			if NamesVersion(e.Op) || e.Op == OpCertify {
				m.pins = 1 << row
			}
			if NamesRef(e.Op) {
				m.Ref = "ref"
			}
			for _, b := range e.Bills {
				m.pins |= 1 << slices.Index(billIDs, b.ID)
			}
			for _, m.who = range members {
				m.signer, m.For = m.who, ""
				moves = append(moves, m)
				for _, m.signer = range s.successors {
					if m.For = m.who; m.signer != m.who && classOf(m.signer) == classOf(m.who) && slices.Contains(s.leavers, m.who) {
						moves = append(moves, m)
					}
				}
			}
		}
	}
	orNobody, lots := append([]Party{{}}, s.parties...), [][]BillVersion{nil}
	for i, id := range billIDs[:s.bills] {
		add(i, Event{Document: id}, s.members, OpSurrender, OpNoteBill)
		add(i, Event{Document: id, ForAmendment: true}, s.members, OpSurrender)
		for _, member := range s.members {
			add(i, Event{Document: id, Surrenderer: member}, []string{"carrier", member}, OpAcceptSurrender, OpRejectSurrender)
		}
		for _, holder := range s.parties {
			add(i, Event{Document: id, Holder: holder}, s.members, OpIssueBill, OpTransfer)
		}
		for _, lot := range lots {
			lots = append(lots, append(slices.Clone(lot), BillVersion{ID: id}))
		}
		if s.offers {
			add(i, Event{Document: id}, s.members, OpTake, OpDecline, OpRetract, OpUnwind, OpSurrenderForPaper)
			for _, to := range s.parties {
				add(i, Event{Document: id, Holder: to}, s.members, OpTake, OpPaid)
				for _, terms := range []OfferTerms{{to, false, false}, {to, s.titles, true}} {
					add(i, Event{Document: id, Offer: terms, LapseMillis: 1}, s.members, OpOffer)
				}
			}
		}
		if !s.titles {
			continue
		}
		add(i, Event{Document: id}, s.members, OpPledge, OpCertify)
		for _, lie = range lies {
			add(i, Event{Document: id}, s.members[1:2], OpCertify)
		}
		for _, holder := range orNobody {
			add(i, Event{Document: id, Holder: holder}, s.members, OpRelease, OpEndorse)
			for _, endorsee := range s.parties {
				for _, last := range []bool{false, true} {
					add(i, Event{Document: id, Holder: holder, Endorsee: endorsee, Named: last}, s.members, OpEndorse)
					if !holder.IsZero() {
						add(i, Event{Document: id, Holder: holder, Endorsee: endorsee, Straight: last}, []string{"carrier"}, OpIssueBill)
					}
				}
			}
		}
	}
	for i, parties := range s.credits {
		e := Event{Document: creditIDs[i], CreditParties: parties, Expiry: firstTerms.Expiry, Cap: firstTerms.Cap}
		add(creditRow+i, e, s.members, OpIssueCredit, OpConfirm, OpClose, OpNoteCredit)
		if s.amendments != nil {
			add(creditRow+i, e, s.members, OpAdvise, OpCancel, OpAcceptAmendment, OpRejectAmendment)
		}
		for _, t := range s.amendments {
			add(creditRow+i, Event{Document: e.Document, Expiry: t.Expiry, Cap: t.Cap}, s.members, OpAmend)
		}
		for j := range s.drawings {
			e := Event{Document: e.Document, Drawing: fmt.Sprint(j + 1), Share: Whole}
			add(drawingRow+2*i+j, e, s.members, OpHonour, OpRefuse, OpWithdraw, OpSettle)
			if s.answers {
				add(drawingRow+2*i+j, e, s.members, OpReimburse, OpDispute)
			}
			for _, e.Bills = range lots[min(s.bills, 1):] {
				add(drawingRow+2*i+j, e, s.members, OpPresent)
			}
		}
	}
	for _, member := range s.leavers {
		moves = append(moves, move{change: leaves, who: member})
	}
	for _, member := range s.successors {
		moves = append(moves, move{change: succeeds, who: member})
	}
	return moves
}
