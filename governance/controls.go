package governance

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// AllEvents stands in a list of Events for every event, also for those of later versions.
const AllEvents = "all"

// These bound a list, in items and as text, so that one member can add at most about 20 KB to the roster. Every event fits.
const maxEvents, maxEventsBytes = 48, 512

// Events lists events of trade. An item is one event ("bill.transfer"), all those of a kind of document ("bill"),
// or AllEvents. Package trade gives events their names, and enforces what this file records.
type Events []string

// Has tells whether the list covers an event, which is named as KIND.VERB.
func (e Events) Has(event string) bool {
	kind, _, _ := strings.Cut(event, ".")
	return slices.ContainsFunc(e, func(item string) bool { return item == event || item == kind || item == AllEvents })
}

func (e Events) String() string {
	if len(e) == 0 {
		return "none"
	}
	return strings.Join(e, ",")
}

var eventPattern = regexp.MustCompile(`^[a-z]{1,8}(\.[a-z-]{1,24})?$`)

func (e Events) isWellFormed() bool {
	return len(e) <= maxEvents && len(e.String()) <= maxEventsBytes && !slices.ContainsFunc(e, func(item string) bool { return !eventPattern.MatchString(item) })
}

// Limits says what a writer key, or a gateway's token, may do besides reading. A nil *Limits allows everything.
type Limits struct {
	Writes   Events `json:"writes,omitempty"`
	Approves Events `json:"approves,omitempty"`
}

// MayWrite tells whether the limits let their holder begin an event.
func (l *Limits) MayWrite(event string) bool { return l == nil || l.Writes.Has(event) }

// MayApprove tells whether the limits let their holder approve an event that another has begun.
func (l *Limits) MayApprove(event string) bool { return l == nil || l.Approves.Has(event) }

// OnlyReads tells whether the limits allow no event at all.
func (l *Limits) OnlyReads() bool { return l != nil && len(l.Writes)+len(l.Approves) == 0 }

// Spelled returns the limits with nil spelled out.
func (l *Limits) Spelled() Limits {
	if l == nil {
		return Limits{Writes: Events{AllEvents}, Approves: Events{AllEvents}}
	}
	return *l
}

// Controls is what a member demands of all its writer keys. A member has them from its first ControlChange on, and
// a writer key that it gets after that may do nothing until it is given limits.
type Controls struct {
	NeedsApproval Events `json:"needs_approval,omitempty"`
}

// ControlChange is a member's change to its own controls. It leaves alone what it does not name.
type ControlChange struct {
	Controls *Controls   `json:"controls,omitempty"`
	Keys     []KeyLimits `json:"keys,omitempty"`
}

// KeyLimits replaces the limits of one writer key.
type KeyLimits struct {
	Key uint32 `json:"key"`
	Limits
}

// Lists returns every list of events in the change.
func (c ControlChange) Lists() (lists []Events) {
	if c.Controls != nil {
		lists = append(lists, c.Controls.NeedsApproval)
	}
	for _, key := range c.Keys {
		lists = append(lists, key.Writes, key.Approves)
	}
	return lists
}

// Describe says in one line what the change does.
func (c ControlChange) Describe() string {
	var say sentences
	if c.Controls != nil {
		say.add("demand a second key's approval for: %v", c.Controls.NeedsApproval)
	}
	for _, key := range c.Keys {
		say.add("let key %d write: %v, and approve: %v", key.Key, key.Writes, key.Approves)
	}
	return strings.Join(say, "; ")
}

// ChangeControls returns the write by which a member limits its writer keys, or says which events need two of them.
func ChangeControls(ref string, change ControlChange) entry.Write {
	return newWrite(OpChangeControls, "", ref, change)
}

// changeControls is open to a member that has left, which may still hold bills.
func changeControls(tx rules.Txn, c rules.Context, r *Roster, document string, change ControlChange) (*Roster, error) {
	switch {
	case !r.Has(DualControl):
		return nil, rules.NotNow("apply-version", "limits and approvals need version %d of apply, which the members have yet to put in force by vote", DualControl.Version())
	case document != "" || len(change.Lists()) == 0 || len(change.Keys) > MaxWriterKeys:
		return nil, rules.Refuse("malformed", "a change of controls names no document, and sets what needs approval or the limits of 1 to %d keys", MaxWriterKeys)
	case slices.ContainsFunc(change.Lists(), func(list Events) bool { return !list.isWellFormed() }):
		return nil, rules.Refuse("malformed", "a list of events has at most %d items and %d characters, and each item is such as bill.transfer, bill or all", maxEvents, maxEventsBytes)
	}
	d := r.draft()
	m := d.member(c.Member)
	if m == nil {
		return nil, rules.NotNow("unknown-member", "%s is not a member", c.Member)
	}
	if m.Controls != nil && r.Has(KeptLimits) {
		m.spellRevokedLimits()
	}
	m.Controls = cmp.Or(change.Controls, m.Controls, new(Controls))
	for _, limited := range change.Keys {
		i := slices.IndexFunc(m.Keys, func(k Key) bool { return k.Number == limited.Key })
		switch {
		case limited.Key >= m.NextKey:
			return nil, rules.NotNow("unknown-key", "%s has no key %d", m.Name, limited.Key)
		case i >= 0 && m.Keys[i].Revoked && m.Keys[i].hasLists() && limited.OnlyReads(): // A rotation moves them to its new key.
			if !r.Has(KeptLimits) {
				return nil, rules.NotNow("apply-version", "key %d of %s is revoked, and only from version %d of apply can a change name such a key", limited.Key, m.Name, KeptLimits.Version())
			}
		case i < 0 || m.Keys[i].Revoked:
			return nil, rules.Refuse("key-revoked", "key %d of %s is revoked", limited.Key, m.Name)
		case m.Keys[i].Governance:
			return nil, rules.Refuse("malformed", "key %d is the governance key of %s, which writes no event of trade", limited.Key, m.Name)
		}
		m.Keys[i].Limits = &limited.Limits
	}
	room := 0
	if r.Has(KeptLimits) {
		room = MaxWriterKeys - len(slices.DeleteFunc(m.WriterKeys(), func(k Key) bool { return !k.hasLists() }))
	}
	m.forgetRevokedLimits(room)
	return d.store(tx), nil
}

func (k Key) hasLists() bool { return k.Limits != nil && !k.Limits.OnlyReads() }

// spellRevokedLimits gives lists to the writer keys that have been revoked since the last change, and were never limited.
func (m *Member) spellRevokedLimits() {
	for i, key := range m.Keys {
		if key.Revoked && !key.Governance && key.Limits == nil {
			m.Keys[i].Limits = new(key.Limits.Spelled())
		}
	}
}

// forgetRevokedLimits leaves their lists to so many revoked keys, the newest first. All others may then do nothing.
func (m *Member) forgetRevokedLimits(room int) {
	for i, key := range slices.Backward(m.Keys) {
		switch {
		case !key.Revoked:
		case key.hasLists() && room > 0:
			room--
		default:
			m.Keys[i].Limits = new(Limits)
		}
	}
}
