package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// dryRun is one write's passage through the rules of trade, on a copy of the rows that it reads. It is their rules.Txn.
type dryRun struct {
	position uint64
	rows     map[string][]byte // all as of position; nil where there is no row
	lacking  [][]byte          // the keys that the rules asked for, and that are not in rows
	changed  []Row

	verdict       error
	needsApproval bool
}

// dryRunOf reads rows until the rules ask for no other. It reads them all again each time, so that they are of one state.
func dryRunOf(ctx context.Context, c *Client, write entry.Write, forApproval bool) (*dryRun, error) {
	keys := [][]byte{governance.RosterKey, rules.AppendReferenceKey(nil, c.profile.Name, write.Ref), trade.AppendFiledKey(nil, c.profile.Name, &write)}
	trade.Keys(nil, write, func(key []byte) { keys = append(keys, slices.Clone(key)) })
	for dated := false; ; { // Each turn but one adds a key, and Get bounds their number.
		state, err := c.Get(ctx, Read{}, keys...)
		if err != nil {
			return nil, err
		}
		run := &dryRun{position: state.Position, rows: map[string][]byte{}}
		for i, key := range keys {
			run.rows[string(key)] = state.Values[i]
		}
		by := rules.Context{Position: state.Position + 1, Time: c.network.PresentTime(state.Time), Member: c.profile.Name, Key: c.profile.WriterKeyNumber}
		if run.verdict = run.judge(write, forApproval, by); len(run.lacking) > 0 {
			keys = append(keys, run.lacking...)
			continue
		}
		// As at the leader, a refusal that rests on the clocks is not final until an entry has such a date.
		by.Time = state.Time
		refusal := finalDenial(run.verdict)
		if refusal == nil || finalDenial((&dryRun{position: run.position, rows: run.rows}).judge(write, forApproval, by)) != nil {
			return run, nil
		} else if dated {
			run.verdict = rules.NotNow(refusal.Rule, "%s", refusal.Reason)
			return run, nil
		}
		c.askDate(ctx, Read{}, state.Time)
		dated = true
	}
}

func finalDenial(verdict error) *rules.Denial {
	if denial, ok := errors.AsType[*rules.Denial](verdict); ok && denial.Final {
		return denial
	}
	return nil
}

func (r *dryRun) judge(write entry.Write, forApproval bool, by rules.Context) (verdict error) {
	defer func() { // The rules stop a node on rows that they cannot have written. Here a row may be lacking, or a liar's.
		if broken := recover(); broken != nil {
			verdict = badRow(fmt.Errorf("%v", broken))
		}
	}()
	if used := r.Get(rules.AppendReferenceKey(nil, by.Member, write.Ref)); used != nil {
		position, _ := binary.Uvarint(used)
		return rules.Earlier{Position: position}
	}
	roster, err := governance.DecodeRoster(r.Get(governance.RosterKey))
	if err != nil {
		return badRow(err)
	}
	if roster.ApplyVersion > governance.MaxApplyVersion {
		return rules.NotNow(trade.RuleApplyVersion, "version %d of apply is in force, and this program has the rules only up to version %d: upgrade it", roster.ApplyVersion, governance.MaxApplyVersion)
	}
	verdict = trade.ApplyAsLeader(r, by, roster, write)
	denial, denied := verdict.(*rules.Denial) //nolint:errorlint // Apply wraps nothing
	r.needsApproval = denied && denial.Rule == trade.RuleNeedsApproval || forApproval && verdict == nil
	if !r.needsApproval {
		return verdict
	}
	id := trade.InstructionID(by.Member, write.Body())
	if row := r.Get(trade.Key(trade.KindInstruction, id)); row != nil {
		filed, err := decodeInstruction(id, row)
		if err != nil {
			return badRow(err)
		}
		return filed.notApproved()
	}
	if verdict == nil {
		return nil
	}
	// What the approved write would do is what it would do if nobody demanded approval.
	if member, _ := roster.Member(by.Member); member.Controls != nil {
		member.Controls.NeedsApproval = nil
	}
	return trade.Apply(r, by, roster, write)
}

func (r *dryRun) Get(key []byte) []byte {
	value, read := r.rows[string(key)]
	if !read {
		r.lacking = append(r.lacking, slices.Clone(key))
	}
	return value
}

func (r *dryRun) Put(key, value []byte) {
	r.changed = append(r.changed, Row{Key: slices.Clone(key), Value: value})
}

func (r *dryRun) Delete([]byte) { panic("the rules of trade delete no row") }

func (r *dryRun) effects() ([]Effect, error) {
	effects := []Effect{}
	for _, row := range r.changed {
		if kind, _, _ := trade.SplitKey(row.Key); !slices.Contains([]trade.Kind{trade.KindBill, trade.KindCredit, trade.KindDrawing, trade.KindInstruction}, kind) {
			continue
		}
		after, err := decodeItem(row.Key, row.Value)
		effect := Effect{After: after}
		if old := r.rows[string(row.Key)]; err == nil && old != nil {
			effect.Before = new(Item)
			*effect.Before, err = decodeItem(row.Key, old)
		}
		if err != nil {
			return nil, badRow(err)
		}
		effects = append(effects, effect)
	}
	return effects, nil
}
