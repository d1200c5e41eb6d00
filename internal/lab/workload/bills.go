package workload

import (
	"encoding/binary"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// pool says what a bill waits for.
type pool uint8

const (
	retired pool = iota // nothing, so the model forgets it
	active
	surrendered
	pledged
	financed // the next event of its credit
	poolCount
)

// bill is the model of one bill. It holds no pointer, so millions cost the garbage collector nothing.
// The holder of an active one has the title too: it is blank, or endorsed to the holder.
type bill struct {
	number          uint64
	position        uint64 // of its last write
	credit          uint64 // while financed
	version         uint32
	carrier, holder uint8
	pool            pool
	customer        uint8 // for whom the holder holds it, unless it is paid for
	endorsed        bool
	paid            bool  // a drawing has been honoured against it, so it is not financed again
	bank            uint8 // while financed: the credit's issuer
	stage           stage
}

func (c *Cast) id(b *bill) string { return spell(c.prefixes[b.carrier], b.number) }

var customers = func() (all [256]string) {
	for i := range all {
		all[i] = spell("c", scramble(uint64(i)+1))[:9]
	}
	return all
}()

// mainCustomer is each member's largest, in whose favour it has a hot credit.
const mainCustomer = 0

// holder returns the party that holds a bill: a member acting for a customer.
func (c *Cast) holder(b *bill) trade.Party {
	return trade.Party{Member: c.Names[b.holder], Customer: customers[b.customer]}
}

func commitment(seed uint64) (c trade.Commitment) {
	for i := range uint64(len(c) / 8) {
		binary.LittleEndian.PutUint64(c[8*i:], scramble(scramble(seed)+i+1))
	}
	return c
}

func (c *Cast) newBill(number uint64, carrier uint8) bill {
	return bill{number: number, version: 1, carrier: carrier, holder: c.anyone.pick(scramble(number + 2)), customer: uint8(number), pool: active}
}

func (c *Cast) issue(number uint64, carrier uint8) Step {
	b := c.newBill(number, carrier)
	terms := trade.BillTerms{Commitment: commitment(number), Holder: c.holder(&b)}
	return Step{Member: int(carrier), Write: trade.IssueBill(c.id(&b), 0, terms), after: b}
}

// versioned returns a step that uses up a version of b and leaves it in a pool.
func versioned(by uint8, write entry.Write, b bill, next pool) Step {
	b.version, b.pool = b.version+1, next
	return Step{Member: int(by), Write: write, after: b}
}

func (g *Generator) transfer(b bill) Step {
	to, choice := g.Cast.anyone.pick(g.random.Uint64()), g.random.Uint64()
	if choice>>32%3 != 0 { // most bills are transferred before they are financed, so this gives hot credits half of the drawings
		choice = choice&^0xff | mainCustomer
	}
	return g.transferTo(b, to, choice)
}

// transferTo takes the customer from the low byte of choice, and the kind of event from the rest.
func (g *Generator) transferTo(b bill, to uint8, choice uint64) Step {
	id, version, from := g.Cast.id(&b), uint64(b.version), b.holder
	b.holder, b.customer = to, uint8(choice)
	party := g.Cast.holder(&b)
	if choice>>8%3 != 0 && !b.endorsed {
		return versioned(from, trade.Transfer(id, version, party), b, active)
	}
	endorsement := trade.Endorsement{Holder: party}
	if b.endorsed = !b.endorsed; b.endorsed {
		endorsement.Endorsee = party
	}
	return versioned(from, trade.Endorse(id, version, endorsement), b, active)
}

// contest promises one version of a bill to two banks.
func (g *Generator) contest(b bill) Step {
	choice, shared := g.random.Uint64(), new(race)
	first := g.transferTo(b, g.Cast.banks.pick(g.random.Uint64()), choice)
	second := g.transferTo(b, g.Cast.banks.pick(g.random.Uint64()), choice+1)
	first.race, second.race, g.rival = shared, shared, &second
	return first
}

// backlog is about how many bills wait in each pool but the active one, as a share of that. They
// wait long enough to go cold.
const backlog = 16

// due decides whether to go on with a bill in a pool, rather than add one to it.
func (g *Generator) due(p pool, steps int) bool {
	waiting := len(g.pools[p])
	return waiting > 0 && g.random.IntN(steps*waiting+len(g.pools[active])/backlog) < steps*waiting
}

func (g *Generator) surrenderOrDecide() Step {
	if !g.due(surrendered, 1) {
		b := g.take(active)
		return versioned(b.holder, trade.Surrender(g.Cast.id(&b), uint64(b.version), false), b, surrendered)
	}
	b := g.take(surrendered)
	id, holder := g.Cast.id(&b), g.Cast.Names[b.holder]
	if g.random.IntN(20) == 0 {
		return versioned(b.carrier, trade.RejectSurrender(id, uint64(b.version), holder), b, active)
	}
	return versioned(b.carrier, trade.AcceptSurrender(id, uint64(b.version), holder), b, retired)
}

func (g *Generator) pledgeOrNote() Step {
	if g.random.IntN(2) == 0 && g.due(pledged, 1) {
		b := g.take(pledged)
		return versioned(b.holder, trade.Release(g.Cast.id(&b), uint64(b.version), trade.Party{}), b, active)
	}
	b := g.take(active)
	if g.Cast.classes[b.holder] == governance.Bank && g.random.IntN(2) == 0 {
		return versioned(b.holder, trade.Pledge(g.Cast.id(&b), uint64(b.version)), b, pledged)
	}
	by := g.Cast.anyone.pick(g.random.Uint64())
	if g.Cast.classes[by] != governance.Insurer {
		by = b.holder
	}
	return Step{Member: int(by), Write: trade.NoteBill(g.Cast.id(&b), g.reference(), commitment(g.serial)), after: b}
}

func (g *Generator) reference() string { return spell("", g.number()) }

// Probe is what the ledger must say of one bill until the stream goes on.
type Probe struct {
	Key []byte // of its row

	id, holder string
	version    uint64
}

// Live returns how many bills Probe can tell of.
func (g *Generator) Live() int { return len(g.pools[active]) }

// Probe returns the model of the i-th live bill. Calls may run at once, while nothing else does.
func (g *Generator) Probe(i int) Probe {
	b := &g.pools[active][i]
	id := g.Cast.id(b)
	return Probe{Key: trade.BillKey(id), id: id, holder: g.Cast.Names[b.holder], version: uint64(b.version)}
}

// Check compares the value of the bill's row with the model.
func (p *Probe) Check(value []byte) error {
	if value == nil {
		return fmt.Errorf("bill %s is missing", p.id)
	}
	b, err := trade.DecodeBill(p.id, value)
	if err == nil && (b.State != trade.Active || b.Pledged || b.Version != p.version || b.Holder.Member != p.holder) {
		err = fmt.Errorf("%s; it should be active at version %d, held by %s", b.Summary(), p.version, p.holder)
	}
	return err
}
