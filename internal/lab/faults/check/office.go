package check

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// feed adds a write to the feed of each member that docs/back-office.md says it concerns.
func (b *books) feed(position uint64, author string, e trade.Event) {
	issuer := func(id string) string { name, _, _ := strings.Cut(id, "/"); return name }
	concerned := []string{author, e.Holder.Member, e.Endorsee.Member, e.Surrenderer}
	if trade.KindOf(e.Op) == trade.KindBill {
		concerned = append(concerned, issuer(e.Document))
	} else if c := b.credits[e.Document]; c != nil {
		concerned = append(concerned, c.issuer, c.Beneficiary.Member, c.Nominated)
	}
	for _, named := range e.Bills {
		concerned = append(concerned, issuer(named.ID))
	}
	for _, issued := range e.Issued {
		concerned = append(concerned, issued.Holder.Member)
	}
	slices.Sort(concerned)
	for _, member := range slices.Compact(concerned) {
		if member != "" {
			b.feeds[member] = append(b.feeds[member], position)
		}
	}
}

// checkFeeds demands that each page holds exactly what the ledger has for it, in order.
func (c *run) checkFeeds() {
	for _, page := range c.record.Pages {
		c.FeedEvents += len(page.Positions)
		if page.From > page.Next || page.Next > c.Entries {
			c.broke(FeedsWhole, "%s went from position %d to %d, of %d", page.Source, page.From, page.Next, c.Entries)
			continue
		}
		// A page may count a succession that nobody had seen when its reader began.
		want := c.selected(page, c.history.known.before(page.Begun))
		if latest := c.selected(page, never); slices.Equal(page.Positions, latest) {
			want = latest
		}
		if page.Begun != 0 && len(c.history.assembly.heritage[page.Member]) > 0 {
			c.Inherited++
		}
		if !slices.Equal(page.Positions, want) {
			i := agreeing(page.Positions, want)
			c.broke(FeedsWhole, "%s gave %v where the feed of %q from %d to %d has %v", page.Source,
				page.Positions[i:min(i+3, len(page.Positions))], page.Member, page.From, page.Next, want[i:min(i+3, len(want))])
			continue
		}
		for i, leaf := range page.Leaves {
			if leaf != c.history.slots[want[i]].leaf {
				c.broke(FeedsWhole, "%s gave other bytes for position %d", page.Source, want[i])
			}
		}
	}
}

// selected returns the positions that belong on a page, by the successions among the first size entries.
func (c *run) selected(page record.Page, size uint64) (positions []uint64) {
	if page.Member == "" {
		for position := page.From; position < page.Next; position++ {
			positions = append(positions, position)
		}
		return positions
	}
	names := []string{page.Member}
	for _, s := range c.history.assembly.heritage[page.Member] {
		if s.position < size {
			names = append(names, s.leaver)
		}
	}
	for _, name := range names {
		all := c.books.feeds[name]
		first, _ := slices.BinarySearch(all, page.From)
		end, _ := slices.BinarySearch(all, page.Next)
		positions = append(positions, all[first:end]...)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// checkDenialSizes demands that a denial is as fresh as a linearizable read.
func (c *run) checkDenialSizes() {
	for _, denial := range c.record.Denials {
		if known := c.history.known.before(denial.Call); denial.Size < max(1, known) || denial.Size > c.Entries {
			c.broke(TradeRules, "an event sent at %v, after size %d was seen, was denied as of size %d: %s", denial.Call, known, denial.Size, denial.Reason)
		}
	}
}

// checkAudits holds the export and the audit to the checker's own tree.
func (c *run) checkAudits() {
	if c.record.Office && len(c.record.Audits) == 0 {
		c.broke(AuditAgrees, "there was no audit")
	}
	for _, audit := range c.record.Audits {
		c.Audited += int(audit.Size)
		root, present := c.history.roots[audit.Size]
		switch known := c.history.known.before(audit.Begun); {
		case audit.Failure != "":
			c.broke(AuditAgrees, "%s", audit.Failure)
		case !present || audit.Root != root:
			c.broke(AuditAgrees, "the audit passed the root %v at size %d, which is not the ledger's", audit.Root, audit.Size)
		case audit.Exported.Size != audit.Size || audit.Exported.Root != root:
			c.broke(AuditAgrees, "the %d entries of the export are not the ledger's first %d", audit.Exported.Size, audit.Size)
		case audit.Size < known:
			c.broke(AuditAgrees, "the export stops at size %d, though size %d had been seen", audit.Size, known)
		}
	}
}

// checkFlips reports damage that stayed. Damage that was served shows in the reads and the feeds.
func (c *run) checkFlips() {
	for _, flip := range c.record.Flips {
		if c.Faults["flipped-bit"]++; flip.Lasting != "" {
			c.broke(DamageRepaired, "long after a bit was flipped at %v in %s of %s, at byte %d, %s", flip.At, flip.File, flip.Node, flip.Offset, flip.Lasting)
		}
	}
}
