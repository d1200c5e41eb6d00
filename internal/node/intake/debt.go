package intake

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
)

const (
	// excerptEvery spaces the excerpts for one node, since each repeats a certificate and the top of the tree.
	excerptEvery = 8 * time.Millisecond
	// maxOwedVerdicts bounds what is kept for one node. It is more than a Desk has judged and unanswered in large batches.
	maxOwedVerdicts = maxItems
)

// debt is the verdicts that a node may still need an Excerpt for, in the order in which they left.
type debt struct {
	to       string
	verdicts []sentVerdict
}

// owe remembers a verdict that has left, in case its node turns out to need an Excerpt.
func (j *Judge) owe(r *ruling, at Point) {
	if j.debtsTerm != at.Term {
		j.debts, j.debtsTerm = nil, at.Term
	}
	i := slices.IndexFunc(j.debts, func(d debt) bool { return d.to == r.from })
	if i < 0 {
		i, j.debts = len(j.debts), append(j.debts, debt{to: r.from})
	}
	if d := &j.debts[i]; len(d.verdicts) < maxOwedVerdicts {
		d.verdicts = append(d.verdicts, sentVerdict{id: r.ID, first: r.Before, end: r.size, size: at.Size, exceptions: r.Exceptions})
	}
}

// DueExcerpts returns the excerpts that are due. Call it after Ready, with the same status. A leader only appends, so
// once it has committed a verdict's size within the same term, it has committed that very root entry.
func (j *Judge) DueExcerpts(now time.Duration, core *replica.Replica, status *replica.Status) (excerpts []DueExcerpt) {
	if !status.Leads || status.Term != j.debtsTerm {
		j.debts = nil
	}
	if now < j.excerptsAt || status.Certificate == nil {
		return nil
	}
	j.excerptsAt = now + excerptEvery
	for i := range j.debts {
		d := &j.debts[i]
		commit, trails := core.Trails(d.to)
		if d.to == status.Leader {
			commit = status.Commit
		}
		d.verdicts = slices.Delete(d.verdicts, 0, d.through(commit))
		if due := d.through(status.Certificate.Size); trails && due > 0 {
			excerpts = append(excerpts, DueExcerpt{To: d.to, certificate: status.Certificate, verdicts: slices.Clone(d.verdicts[:due])})
			d.verdicts = slices.Delete(d.verdicts, 0, due)
		}
	}
	return excerpts
}

// through counts the verdicts whose root entries lie within a log of that size.
func (d *debt) through(size uint64) (count int) {
	for count < len(d.verdicts) && d.verdicts[count].size <= size {
		count++
	}
	return count
}
