// Package load is the clients of a fault run. They use the SDK as any member would, and record all
// that they send and get back.
package load

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/attempts"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/rules"
)

// Patience is how long a write may stay pending. It outlasts every outage that a run causes.
const Patience = 90 * time.Second

// Of the receipts of new writes, one in proofEvery is kept, and one in offlineEvery is also verified
// from the genesis alone. The SDK verifies every one, and the checker finds every one in the ledger.
const (
	proofEvery   = 61
	offlineEvery = 17 * proofEvery
)

// Dialer is how a client reaches the nodes.
type Dialer = func(ctx context.Context, node, address string) (net.Conn, error)

// Placer returns the region, from 1, of a member's next client, and how that reaches the nodes.
type Placer func(member string) (region uint8, dial Dialer)

// Witness records what clients see.
type Witness struct {
	*record.Recorder
	profile  func(member string) string
	progress io.Writer
	// Place, if set, places the clients that are opened from then on.
	Place Placer
	// Timeout is that of the clients that are opened from then on. Zero is the SDK's default.
	Timeout time.Duration
	// NoDetours is that of each client.
	NoDetours bool
	// Trust, if set, goes into the profile of each client.
	Trust []string
	// Believed names the nodes whose word a client from OpenTrusting takes alone.
	Believed []string

	seen    sync.Map // of certificateKey
	regions sync.Map // of each client
	first   atomic.Pointer[client.Client]
}

type certificateKey struct {
	entry.Checkpoint
	signers uint64 // a hash of them all: one checkpoint can have several certificates
}

var signerSeed = maphash.MakeSeed()

// NewWitness returns a witness that finds each member's folder through profile.
func NewWitness(recorder *record.Recorder, profile func(member string) string, progress io.Writer) *Witness {
	return &Witness{Recorder: recorder, profile: profile, progress: progress, Timeout: Patience}
}

// Say writes a line of progress.
func (w *Witness) Say(format string, args ...any) {
	fmt.Fprintf(w.progress, "%v %s\n", record.Now(), fmt.Sprintf(format, args...))
}

// Incident records a failure that the driver saw. It says so too, since the run may not reach a verdict.
func (w *Witness) Incident(format string, args ...any) {
	w.note(record.Incident{At: record.Now(), What: fmt.Sprintf(format, args...)})
}

// Late is Incident for an answer that has not come within the bound.
func (w *Witness) Late(format string, args ...any) {
	w.note(record.Incident{At: record.Now(), What: fmt.Sprintf(format, args...), Late: true})
}

func (w *Witness) note(incident record.Incident) {
	w.Say("INCIDENT: %s", incident.What)
	w.Add(func(r *record.Record) { r.Incidents = append(r.Incidents, incident) })
}

// Open returns a new client of a member, with a session of its own.
func (w *Witness) Open(member string, batch int) (*client.Client, error) {
	return w.open(member, batch, nil)
}

// OpenTrusting is Open for a client that asks no second node. A second node would cover for the first one's wrong answer,
// which would then never reach the record, although that node's own member would have believed it.
func (w *Witness) OpenTrusting(member string, batch int) (*client.Client, error) {
	return w.open(member, batch, w.Believed)
}

func (w *Witness) open(member string, batch int, trust []string) (*client.Client, error) {
	options := client.Options{MaxBatch: batch, Timeout: w.Timeout, Ephemeral: true, NoDetours: w.NoDetours, ShareWith: w.first.Load()}
	var region uint8
	if w.Place != nil {
		region, options.Dial = w.Place(member)
	}
	if w.Trust != nil {
		if err := client.EditSettings(w.profile(member), func(p *client.Profile) error { p.Trust = w.Trust; return nil }); err != nil {
			return nil, err
		}
	}
	profile, err := client.LoadProfile(w.profile(member))
	if err != nil {
		return nil, err
	}
	genesis, err := governance.ReadGenesis(filepath.Join(profile.Dir, client.GenesisFile))
	if err != nil {
		return nil, err
	}
	profile.Trust = append(profile.Trust, trust...)
	c, err := client.New(profile, genesis, options)
	if err == nil {
		w.first.CompareAndSwap(nil, c)
		w.regions.Store(c, region)
	}
	return c, err
}

// Submit sends a write, and records the answer in a copy of note before it calls done.
func (w *Witness) Submit(c *client.Client, write entry.Write, note record.Write, done func(record.Write)) {
	note.ID, note.Key = record.Identify(c.Profile().Name, write.Body()), record.FingerprintOf(write.Document)
	ctx, log := attempts.Keep(context.Background())
	c.Submit(ctx, []entry.Write{write}, func(_ int, saved *client.Saved, err error) {
		w.answered(c, &note, log, saved, err)
		w.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
		done(note)
	})
}

// TryOnce sends a write that nobody else sends, and gives it up after a while. An answer which says
// that no copy is in flight then means that it never appears.
func (w *Witness) TryOnce(c *client.Client, write entry.Write, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	note := record.Write{ID: record.Identify(c.Profile().Name, write.Body()), Contested: true, Call: record.Now()}
	ctx, log := attempts.Keep(ctx)
	saved, err := c.Write(ctx, write)
	w.answered(c, &note, log, saved, err)
	if failure, ok := errors.AsType[*client.Error](err); ok && !failure.MayBeSaved && note.Result != record.Refused {
		note.Result, note.AsOf = record.NotNow, math.MaxUint64
	}
	w.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
}

func (w *Witness) answered(c *client.Client, note *record.Write, log *attempts.Log, saved *client.Saved, err error) {
	region, _ := w.regions.Load(c)
	note.Return, note.Region = record.Now(), region.(uint8)
	if note.Return.Sub(note.Call) > record.Slow {
		for _, a := range log.All() {
			note.Attempts = append(note.Attempts, record.Attempt{Node: a.Node, Sent: record.InstantOf(a.Sent), Ended: record.InstantOf(a.Ended), Answer: a.Answer})
		}
	}
	if err != nil {
		describe(note, err)
		return
	}
	note.Result, note.Position, note.Leaf = record.Saved, saved.Position, w.receipt(c, saved)
}

// Write sends a write now, and waits for the answer.
func (w *Witness) Write(c *client.Client, write entry.Write, note record.Write) record.Write {
	answer := make(chan record.Write, 1)
	note.Call = record.Now()
	w.Submit(c, write, note, func(answered record.Write) { answer <- answered })
	return <-answer
}

func describe(note *record.Write, err error) {
	note.Reason = err.Error()
	var failure *client.Error
	switch {
	case !errors.As(err, &failure):
	case failure.Result == client.Refused:
		note.Result, note.AsOf = record.Refused, failure.Position+1
	case failure.Result == client.NotNow:
		note.Result, note.AsOf = record.NotNow, failure.Position+1
		note.Undecided = failure.Rule == rules.RuleClocksDisagree
	}
}

func (w *Witness) receipt(c *client.Client, saved *client.Saved) (leaf record.Fingerprint) {
	r := saved.Receipt()
	w.Certificate(r.Certificate)
	if saved.Duplicate || r.Position%proofEvery == 0 {
		var offline *governance.Genesis
		if r.Position%offlineEvery == 0 {
			offline = c.Genesis()
		}
		w.Proof(saved.Position, r, offline)
	}
	return record.FingerprintOf(string(r.Entry))
}

// Proof keeps the receipt that was given for a position. With a genesis, it also verifies it from that alone.
func (w *Witness) Proof(position uint64, r *receipt.Receipt, genesis *governance.Genesis) {
	proof := record.Proof{Position: position, Entry: r.Entry, Path: r.Path, Size: r.Certificate.Size, Root: r.Certificate.Root}
	if genesis != nil {
		if _, err := receipt.Verify(r, genesis.ID()); err != nil {
			proof.Rejected = err.Error()
		}
	}
	w.Add(func(r *record.Record) { r.Proofs = append(r.Proofs, proof) })
}

// Page records what a member's feed gave to a reader that had got as far as from.
func (w *Witness) Page(source, member string, from uint64, span *client.Span) {
	page := record.Page{Source: source, Member: member, From: from, Next: span.Next}
	for _, e := range span.Entries {
		page.Positions, page.Leaves = append(page.Positions, e.Position), append(page.Leaves, record.FingerprintOf(string(e.Bytes)))
	}
	w.Add(func(r *record.Record) { r.Pages = append(r.Pages, page) })
}

// Certificate records a certificate, unless it has been seen before.
func (w *Witness) Certificate(c *entry.Certificate) {
	key := certificateKey{Checkpoint: c.Checkpoint}
	for _, signer := range c.Signers {
		key.signers += maphash.Comparable(signerSeed, signer)
	}
	if _, again := w.seen.LoadOrStore(key, nil); !again {
		seen := record.Certificate{Seen: record.Now(), Certificate: *c}
		w.Add(func(r *record.Record) { r.Certificates = append(r.Certificates, seen) })
	}
}

// Roster reads the roster linearizably, and records it. It also returns the size that it was read at.
func (w *Witness) Roster(ctx context.Context, c *client.Client) (*governance.Roster, uint64, error) {
	values, err := c.Get(ctx, client.Read{}, governance.RosterKey)
	if err != nil {
		return nil, 0, fmt.Errorf("reading the roster: %w", err)
	}
	roster, err := governance.DecodeRoster(values.Values[0])
	if err != nil {
		return nil, 0, err
	}
	seen := record.Roster{Size: values.Position + 1, Voters: governance.Names(roster.Current), Rules: roster.Rules}
	for _, member := range roster.Electorate() {
		seen.Members = append(seen.Members, member.Name)
	}
	slices.Sort(seen.Members)
	w.Add(func(r *record.Record) { r.Rosters = append(r.Rosters, seen) })
	return roster, seen.Size, nil
}
