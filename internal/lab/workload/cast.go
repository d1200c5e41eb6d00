package workload

import (
	"cmp"
	"errors"
	"hash/fnv"
	"math"
	"slices"

	"tidewater.example/tidewater/governance"
)

// Cast is the members that take part, ranked from the busiest down. It never changes.
type Cast struct {
	Names []string

	classes                 []governance.Class
	prefixes                []string // of the ids that each issues
	anyone, carriers, banks zipf
	salt                    uint64
}

// NewCast ranks members, in a way that does not depend on their order, with the classes taking turns.
func NewCast(members []governance.Member) (*Cast, error) {
	members = slices.DeleteFunc(slices.Clone(members), func(m governance.Member) bool { return m.Left })
	slices.SortFunc(members, func(a, b governance.Member) int { return cmp.Compare(a.Name, b.Name) })
	turns, counts := map[string]int{}, map[governance.Class]int{}
	for _, m := range members {
		turns[m.Name] = counts[m.Class]
		counts[m.Class]++
	}
	if counts[governance.Shipper] == 0 || counts[governance.Bank] == 0 || len(members) > math.MaxUint8 {
		return nil, errors.New("the traffic needs a shipper and a bank, and at most 255 members")
	}
	lastIfInsurer := func(m governance.Member) int {
		if m.Class == governance.Insurer {
			return len(members)
		}
		return turns[m.Name]
	}
	slices.SortStableFunc(members, func(a, b governance.Member) int { return cmp.Compare(lastIfInsurer(a), lastIfInsurer(b)) })
	c, names := &Cast{}, fnv.New64a()
	for i, m := range members {
		c.Names, c.classes, c.prefixes = append(c.Names, m.Name), append(c.classes, m.Class), append(c.prefixes, m.Name+"/")
		_, _ = names.Write([]byte(c.prefixes[i]))
		c.anyone.add(i)
		switch m.Class {
		case governance.Shipper:
			c.carriers.add(i)
		case governance.Bank:
			c.banks.add(i)
		}
	}
	c.salt = names.Sum64()
	return c, nil
}

// Stock returns the issue of the i-th bill of a fixed series. One program can fill a ledger with the
// series, and another with the same cast then update those bills without first reading them.
func (c *Cast) Stock(i uint64) Step {
	number := scramble(c.salt + i)
	return c.issue(number, c.carriers.pick(scramble(number+1)))
}

// StockName tells apart the series of different casts.
func (c *Cast) StockName() string { return spell("", c.salt) }

// Adopt makes the i-th stock bill, which must be as it was issued, one of the stream's live bills.
func (g *Generator) Adopt(i uint64) {
	number := scramble(g.Cast.salt + i)
	g.pools[active] = append(g.pools[active], g.Cast.newBill(number, g.Cast.carriers.pick(scramble(number+1))))
}

// zipf draws the k-th member that was added with weight 1/k.
type zipf struct {
	members []uint8
	upTo    []float64
}

func (z *zipf) add(member int) {
	weight := 1 / float64(len(z.members)+1)
	if len(z.upTo) > 0 {
		weight += z.upTo[len(z.upTo)-1]
	}
	z.members, z.upTo = append(z.members, uint8(member)), append(z.upTo, weight)
}

func (z *zipf) pick(random uint64) uint8 {
	point := float64(random>>11) / (1 << 53) * z.upTo[len(z.upTo)-1]
	i, _ := slices.BinarySearch(z.upTo, point)
	return z.members[i]
}

// IsCarrier tells whether a member issues bills.
func (c *Cast) IsCarrier(member int) bool { return c.classes[member] == governance.Shipper }

// Carrier returns the shipper that a random number draws.
func (c *Cast) Carrier(random uint64) int { return int(c.carriers.pick(random)) }

// Bank returns the bank that a random number draws.
func (c *Cast) Bank(random uint64) int { return int(c.banks.pick(random)) }
