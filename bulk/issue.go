package bulk

import (
	"context"
	"errors"
	"iter"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/ordered"
)

// window is how many issues are in flight at once: enough to fill a request while another commits.
const window = 2000

// keepers is how many saved issues are kept at once. Each may need files open, of which a process has few.
const keepers = 32

// Issue issues the items that Read found sound, and yields every item in order, with its outcome. If keep
// is not nil it is given each that is saved, from many goroutines, and its error becomes the item's.
// The options, such as client.InNameOf, go with every issue.
func Issue(ctx context.Context, c *client.Client, items iter.Seq[*Item], keep func(*client.Done) error, options ...client.Option) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		keep := limited(keep)
		issueAll := func(items iter.Seq[*Item]) iter.Seq[*Item] {
			return ordered.Map(items, window, func(item *Item) *Item {
				if item.issue(ctx, c, keep, options); errors.Is(item.Err, context.DeadlineExceeded) {
					giveUp() // the network is down, and the rest need not each wait as long
				}
				return item
			})
		}
		if c.Seals() {
			shuffled(items, issueAll)(yield)
		} else {
			issueAll(items)(yield)
		}
	}
}

func limited(keep func(*client.Done) error) func(*client.Done) error {
	turns := make(chan struct{}, keepers)
	return func(done *client.Done) error {
		if keep == nil {
			return nil
		}
		turns <- struct{}{}
		defer func() { <-turns }()
		return keep(done)
	}
}

func (item *Item) issue(ctx context.Context, c *client.Client, keep func(*client.Done) error, options []client.Option) {
	if item.settled != nil {
		defer close(item.settled)
	}
	if item.Skipped || !item.mayBeSaved() {
		return
	}
	if item.repeats != nil {
		<-item.repeats.settled
	}
	// Left to pick a version, a second run would issue a line that the first refused, once its number is void.
	item.Done, item.Err = c.IssueBill(ctx, item.Bill, append(slices.Clip(options), client.AtVersion(item.Version))...)
	if item.Err == nil {
		item.Err = keep(item.Done)
	}
}
