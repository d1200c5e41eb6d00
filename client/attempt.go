package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// A call that fails before it has read its document has no version to hold its repeats to. So they share
// a memory instead: the first of them to read a version fixes it for all.

// versionMemory returns the first version that it was ever given.
type versionMemory func(present uint64) (uint64, error)

func rememberInProgram() versionMemory {
	var once sync.Once
	var first uint64
	return func(present uint64) (uint64, error) {
		once.Do(func() { first = present })
		return first, nil
	}
}

const attemptsDir = "attempts"

// AsAttempt makes all the actions on one document that give the same name, in any program that uses this
// profile's folder, build on the version that the first of them read.
func (p *Profile) AsAttempt(name string) Option {
	return func(a *Action) {
		kind, id := trade.KindOf(a.Op), a.Document
		if normal, err := normalizeID(kind, id); err == nil {
			id = normal
		}
		hash := sha256.Sum256(fmt.Appendf(nil, "%v %q %q", kind, id, name))
		path := filepath.Join(p.path(attemptsDir), hex.EncodeToString(hash[:16]))
		a.memory = func(present uint64) (uint64, error) {
			if err := files.CreateOnce(path, strconv.AppendUint(nil, present, 10)); err != nil {
				return 0, err
			}
			text, err := files.ReadAtMost(path, 20)
			if err != nil {
				return 0, err
			}
			return strconv.ParseUint(string(text), 10, 64)
		}
	}
}

// LacksVersion reports whether an action will read the version that it builds on. In ActionError.Again,
// that means that nothing was sent.
func (a *Action) LacksVersion() bool {
	return !a.HasVersion && !trade.NamesRef(a.Op) && a.Op != trade.OpIssueCredit
}

// agreeOn returns the version that the first of an action's repeats has read, given the one that this has.
func (s actionSaver) agreeOn(ctx context.Context, a *Action, present uint64) (uint64, error) {
	memory := a.memory
	if memory == nil {
		return present, nil
	}
	first, err := onDisk(ctx, s.disk, func() (uint64, error) { return memory(present) })
	if err != nil && !hasRule(err, ruleProfile) {
		return 0, errorf(WrongCall, "no-memory", "nothing was sent, since the attempt's version cannot be kept in the profile (%v); name the version that the document is at", err)
	}
	return first, err
}

// buildOn fixes the version of an event, given its document's. Nothing can be filled in for a version that is
// still to come: the ledger might reach it while the write travels, and save what an older one had said.
func (s actionSaver) buildOn(ctx context.Context, a *Action, e *trade.Event, h *trade.History, position uint64) (err error) {
	if !a.HasVersion {
		if e.Version, err = s.agreeOn(ctx, a, h.Version); err != nil {
			return err
		}
		a.Version, a.HasVersion = e.Version, true
	}
	if e.Version <= h.Version {
		return nil
	}
	denial := errorf(NotNow, trade.RuleFutureVersion, "the write builds on version %d, but %v %q is at version %d", e.Version, trade.KindOf(e.Op), e.Document, h.Version)
	denial.Position = position
	return denial
}

// unread passes on why an event's document could not be read, and sees to it that repeats agree on a version.
func unread(a *Action, err error) error {
	switch {
	case a.HasVersion, a.memory != nil:
	case hasRule(err, trade.RuleNotFound) && a.Op != trade.OpIssueBill:
		a.Version, a.HasVersion = 1, true // that of its issue
	default:
		a.memory = rememberInProgram()
	}
	return err
}

// SavedUnder returns the member's write that has used a reference, or nil.
func (c *Client) SavedUnder(ctx context.Context, ref string) (*Event, error) {
	rows, err := c.Get(ctx, Read{}, rules.AppendReferenceKey(nil, c.profile.Name, ref))
	if err != nil || rows.Values[0] == nil {
		return nil, err
	}
	return c.referredTo(ctx, rows.Values[0])
}

// referredTo returns the write that a reference's row names.
func (c *Client) referredTo(ctx context.Context, row []byte) (*Event, error) {
	position, length := binary.Uvarint(row)
	if length <= 0 {
		return nil, badRow(errors.New("the row of a reference names no position"))
	}
	saved, _, err := c.provedEvent(ctx, protocol.Receipt{Position: position})
	return saved, err
}

// provedEvent returns the write at a position, and its verified receipt. If the entry is no write, the receipt comes with the error.
func (c *Client) provedEvent(ctx context.Context, call protocol.Receipt) (*Event, *receipt.Receipt, error) {
	proof, _, err := c.receiptAt(ctx, call, false)
	if err != nil {
		return nil, nil, err
	}
	saved, err := Entry{Position: call.Position, Bytes: proof.Entry}.Event()
	if err != nil {
		return nil, proof, badRow(err)
	}
	return &saved, proof, nil
}

// eventOfReference returns the saved event that has used e's reference, for what its first copy had filled in.
func (s actionSaver) eventOfReference(ctx context.Context, e *trade.Event) (first trade.Event, found bool, err error) {
	saved, err := s.ledger.SavedUnder(ctx, e.Ref)
	if saved == nil {
		return first, false, err
	}
	if first = saved.Details; first.Op != e.Op || first.Document != e.Document || first.For != e.For {
		return first, false, errorf(Refused, trade.RuleConflict, "another write, at position %d, has used reference %q", saved.Position, e.Ref)
	}
	return first, true, nil
}
