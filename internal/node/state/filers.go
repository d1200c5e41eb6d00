package state

import (
	"maps"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// filers has every member in whose name the state holds a filed instruction or call. The rules look for those rows only for
// such a member, since two hashes and a row that is sought in every table took a sixth of a node. It may have a member
// too many, after a rollback, which only costs that time. A set never changes, and nil stands for all members.
type filers struct{ members map[string]bool }

func (f *filers) has(member string) bool { return f == nil || f.members[member] }

func (f *filers) with(member string) *filers {
	if f.has(member) {
		return f
	}
	more := &filers{maps.Clone(f.members)}
	more.members[strings.Clone(member)] = true
	return more
}

// loadFilers reads one row for each member that has any.
func loadFilers(s store) (*filers, error) {
	found := &filers{map[string]bool{}}
	for _, kind := range []byte{rules.InstructionPrefix, rules.FilingPrefix} {
		for span := (KeyRange{Start: []byte{kind}, End: []byte{kind + 1}}); span.Start != nil; {
			var next []byte
			err := s.scan(span, func(uint64) {}, func(key, _ []byte) bool {
				member := trade.Issuer(string(key[1:]))
				found.members[member], next = true, prefixEnd(append([]byte{kind}, member+"/"...))
				return false
			})
			if err != nil {
				return nil, err
			}
			span.Start = next
		}
	}
	return found, nil
}

// noteFiler is for each write that is applied. A successor files in a leaver's name, and the call is then noted in its own.
func (m *Machine) noteFiler(signer string, w *entry.Write) {
	if w.Op == trade.OpFileInstruction {
		m.txn.filers = m.txn.filers.with(signer).with(trade.Issuer(w.Document))
		m.tipFilers.Store(m.txn.filers)
	}
}

// MayHaveFiled implements trade.Filers.
func (t *txn) MayHaveFiled(member string) bool { return t.filers.has(member) }

// MayHaveFiled implements trade.Filers, for the member that has signed the write.
func (o *ownRows) MayHaveFiled(string) bool { return o.filer }
