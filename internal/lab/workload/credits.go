package workload

import "tidewater.example/tidewater/trade"

// stage is the last event of the credit under which a bill is financed.
type stage uint8

const (
	opened stage = iota
	advised
	presented
	refused
	honoured
)

// hotCredit is a member's standing credit, under which many drawings are open at once.
type hotCredit struct {
	number uint64 // 0 until its issue is under way
	bank   uint8
	open   bool
}

// finance returns the next event of some credit. About half of the drawings are under a hot credit, and the
// others each have a credit of their own.
func (g *Generator) finance() Step {
	if g.due(financed, 3) {
		return g.draw(g.take(financed))
	}
	b := g.take(active)
	if b.paid { // it could come back to a beneficiary that it has paid already
		return g.transfer(b)
	}
	hot, wantsHot := &g.hot[b.holder], b.customer == mainCustomer
	if b.pool = financed; wantsHot && hot.open {
		b.credit, b.bank, b.stage = hot.number, hot.bank, advised
		return g.draw(b)
	}
	b.credit, b.bank, b.stage = g.number(), g.Cast.banks.pick(g.random.Uint64()), opened
	step := Step{Member: int(b.bank), after: b}
	if wantsHot && hot.number == 0 {
		hot.number, hot.bank, step.opens = b.credit, b.bank, true
	}
	parties := trade.CreditParties{Beneficiary: g.Cast.holder(&b), Advising: g.Cast.Names[g.Cast.adviser(&b)]}
	terms := trade.CreditTerms{Commitment: commitment(b.credit), Expiry: trade.MaxExpiry, Cap: trade.MaxShare}
	step.Write = trade.IssueCredit(spell(g.Cast.prefixes[b.bank], b.credit), parties, terms)
	return step
}

func (c *Cast) adviser(b *bill) uint8 { return c.banks.pick(scramble(b.credit)) }

func (g *Generator) draw(b bill) Step {
	c := g.Cast
	credit, by := spell(c.prefixes[b.bank], b.credit), b.bank
	drawing := func(presentedAt uint32) string { return spell("", scramble(b.number+uint64(presentedAt))) }
	bills := []trade.BillVersion{{ID: c.id(&b), Version: uint64(b.version)}}
	var step Step
	switch {
	case b.stage == opened:
		by, b.stage, step.Write = c.adviser(&b), advised, trade.Advise(credit, 1)
	case b.stage == advised:
		presentation := trade.Presentation{Drawing: drawing(b.version), Share: trade.Share(1 + g.random.IntN(100)), Bills: bills}
		by, b.stage, b.version, step.Write = b.holder, presented, b.version+1, trade.Present(credit, g.reference(), presentation)
	case b.stage == presented && g.random.IntN(2) == 0:
		b.stage, step.Write = refused, trade.Refuse(credit, g.reference(), drawing(b.version-1), commitment(g.serial))
	case b.stage != honoured:
		step.Write = trade.Honour(credit, g.reference(), drawing(b.version-1), bills)
		b.stage, b.version, b.holder, b.paid = honoured, b.version+1, b.bank, true
	default:
		step.Write = trade.Settle(credit, g.reference(), drawing(b.version-2))
		// The bank holds the bill now, but not the title to one that is endorsed. That one goes no further.
		if b.pool = active; b.endorsed {
			b.pool = retired
		}
	}
	step.Member, step.after = int(by), b
	return step
}
