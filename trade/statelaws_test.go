package trade

import (
	"math/big"
	"slices"

	"tidewater.example/tidewater/entry"
)

// judgeState holds a state's rows, its lists, and what can be saved in it, to the laws.
func (x *explorer) judgeState(v *view, n *node, must law) {
	can := func(member string, row int, ops ...entry.Op) bool {
		return slices.ContainsFunc(n.edges, func(e edge) bool {
			m := &x.moves[e.move]
			return m.who == member && m.row == row && slices.Contains(ops, m.Op)
		})
	}
	listed := func(list List, member string, row int) bool {
		return slices.Contains(AppendListings(nil, rowKeys[row], v.Get(rowKeys[row])), Listing{list, member})
	}
	var drawn [2]Share
	var locks [2]int
	for i, d := range v.drawings {
		c, row := v.credits[i/2], drawingRow+i
		if d.State == Honoured || d.State == Settled {
			drawn[i/2] += d.Share
			must(d.State == Settled || can(d.Payer, row, OpSettle) && listed(Awaiting, d.Payer, row), "a payer cannot settle, or is not awaited")
		}
		if d.State == 0 && c.State == Open && i%2 < x.drawings && x.bills == 0 {
			must(can(c.Beneficiary.Member, row, OpPresent), "a beneficiary cannot draw on an open credit")
		}
		must(!d.Live() || c.State == Open && can(d.Presenter, row, OpWithdraw), "a presenter cannot get its bills back")
		for _, member := range x.members {
			acts := can(member, row, OpHonour, OpRefuse, OpWithdraw, OpSettle)
			must(!listed(Awaiting, member, row) || acts || member == v.left, "a drawing awaits a member that can do nothing")
			bound := member == Issuer(d.Credit) || member == c.Confirmer()
			if x.answers && bound && d.Payer != "" && !v.one(member, d.Payer) {
				must(can(member, row, OpReimburse) != slices.Contains(d.ReimbursedBy, member), "a bank cannot reimburse another's honour")
			}
			if !bound || !d.Live() || d.Late && member != Issuer(d.Credit) || v.refused[i]&x.bit(member) != 0 {
				continue
			}
			must(can(member, row, OpRefuse), "a bank owes an answer, but cannot refuse")
			switch {
			case listed(Awaiting, member, row):
			case !d.version2 && d.State == Refused:
				must(false, excuse+"a drawing refused under version 1 awaits only its presenter")
			case x.bound(d)&x.bit(member) == 0:
				must(false, excuse+"a bank that confirms after a presentation is not awaited until the drawing's next event")
			default:
				must(false, "a bank owes an answer, but is not awaited")
			}
			if !can(member, row, OpHonour) && c.Drawn+d.Share <= c.Cap && member != d.Presenter {
				merged := v.one(member, d.Presenter) || v.paid[0] != 0 && v.one(v.credits[0].Beneficiary.Member, v.credits[1].Beneficiary.Member)
				must(merged, "a bank that is bound cannot honour a drawing within the cap")
				must(false, excuse+"a succession can bar the honour of a drawing that is waiting")
			}
		}
		for _, named := range d.Bills {
			if j := slices.Index(billIDs, named.ID); d.Live() {
				b := v.bills[j]
				locks[j]++
				stays := b.Holder.Member == d.Presenter
				if v.heirs[j] != "" {
					stays = d.Presenter == v.left && b.Holder == Party{Member: v.heirs[j], Customer: c.Beneficiary.Customer}
				}
				must(b.Credit == d.Credit && b.Drawing == d.Number && b.State == Active && stays, "a live drawing loses its bill")
			}
		}
	}
	for _, member := range x.members {
		for i, b := range v.bills {
			live := b.State == Active || b.Surrendered()
			must(!x.titles || i >= x.bills || member == v.left || can(member, i, OpCertify), "a member cannot certify the truth")
			must((b.Credit != "") == (locks[i] == 1), "a bill's lock disagrees with the drawings")
			must(listed(Held, member, i) == (live && member == b.Holder.Member), "the list of held bills is wrong")
			answers := member == b.Offer.To.Member && (!b.Offer.Taken || b.Offer.HolderUnwinds) || member == b.Holder.Member && b.Offer.Taken
			must(listed(Awaiting, member, i) == (b.Surrendered() && member == "carrier" || answers), "the list of surrendered and offered bills is wrong")
			must(!live || member != b.Endorsee.Member || listed(Held, member, i), excuse+"a bill is in no list of an endorsee that does not hold it")
		}
		for i, c := range v.credits {
			row, answers := creditRow+i, member == c.Beneficiary.Member || member == c.Confirmer()
			must(c.Drawn == drawn[i] && c.Drawn <= c.Cap, "the honours pass the cap, or are summed wrongly")
			must(listed(Held, member, row) == (c.State == Open && c.IsParty(member)), "the list of open credits is wrong")
			if c.Amendment.Pending && answers && v.accepted[i]&x.bit(member) == 0 {
				must(listed(Awaiting, member, row) && can(member, row, OpRejectAmendment), "a party cannot answer an amendment, or is not awaited")
			}
		}
	}
}

// judgeEnds requires that from every state there is a lawful way to the end of each document.
func (x *explorer) judgeEnds() {
	ends := func() []big.Int { // the rows that are at their end, or are not there
		sets := make([]big.Int, len(x.nodes))
		for at, n := range x.nodes {
			v, _ := x.look(n.state)
			for i := range 2 {
				for row, ended := range map[int]bool{i: v.bills[i].State == Accomplished || v.bills[i].State == OnPaper, creditRow + i: v.credits[i].State > Open} {
					if ended || v.rows[row] == "" {
						sets[at].SetBit(&sets[at], row, 1)
					}
				}
			}
		}
		return sets
	}
	together, byBanks, none, every := ends(), ends(), new(big.Int), big.NewInt(-1)
	x.spread(together, func(_ int, e edge) *big.Int { return map[bool]*big.Int{true: none, false: every}[e.wrong] })
	x.spread(byBanks, func(from int, e edge) *big.Int { // with no help from the other parties, and paying no more
		m := x.moves[e.move]
		if m.change == timePasses || m.change == rises || KindOf(m.Op) == KindCredit && m.who == Issuer(m.Document) && m.Op != OpHonour {
			return every
		} else if m.Op == OpRefuse || m.Op == OpSettle {
			v, _ := x.look(x.nodes[from].state)
			// The issuer's successor is no other party, also where it settles in its own name.
			if m.who == v.credits[(m.row-drawingRow)/2].Confirmer() || m.Op == OpSettle && v.one(m.who, Issuer(m.Document)) {
				return every
			}
		}
		return none
	})
	for at, n := range x.nodes {
		v, _ := x.look(n.state)
		for i := range 2 {
			if together[at].Bit(i) == 0 && x.titles {
				x.report("a bill that is "+v.bills[i].State.String()+" can never be accomplished", at)
			}
			if together[at].Bit(creditRow+i) == 0 {
				x.report("a credit can never end", at)
			} else if byBanks[at].Bit(creditRow+i) == 0 {
				kind := "a credit can be kept from ever ending by a party that does nothing"
				if slices.ContainsFunc(v.drawings[2*i:2*i+2], func(d Drawing) bool { return d.State == Honoured && !d.version2 }) && !x.answers {
					kind = excuse + "a drawing honoured under version 1 keeps its credit open until it is settled, reimbursed or disputed"
				}
				x.report(kind, at)
			}
		}
	}
}
