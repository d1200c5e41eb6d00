package audit

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

var everyPosition = flag.Bool("every-position", false, "tamper at every position, not at a sample")

func TestAuditCountsWhatItChecked(t *testing.T) {
	l, dir := found().grow("A", 100), t.TempDir()
	pinned := l.anchor()
	l.replace("n4").grow("A", 3*batchEntries).export(t, dir)
	report, err := l.audit(t, dir, pinned)
	if err != nil || report.Size != l.size() || report.Root != l.tree.Root() || report.Transitions != 1 || report.Writes+report.RootEntries+4 != l.size() {
		t.Fatalf("%+v, %v", report, err)
	}
	if _, err := l.audit(t, dir, found().grow("B", 100).anchor()); !errors.Is(err, receipt.ErrFork) {
		t.Errorf("with an anchor of another history: %v", err)
	}
	if _, err := l.audit(t, dir, l.grow("A", l.size()+5).anchor()); err == nil {
		t.Error("an export that stops short of the anchor passes")
	}
}

// rewrite replaces an export's bundles, and its hash tiles too if asked, as a forger would.
func rewrite(dir string, size uint64, entries [][]byte, withHashes bool) {
	if withHashes {
		w := must(resume(openTiles(dir, 0, merkle.RootOf(nil))))
		for _, e := range entries[:min(len(entries), int(size))] {
			w.append(e)
		}
		must(0, w.flush())
	}
	for index := range (size-1)/tileWidth + 1 {
		var bundle []byte
		name := tileAt(bundleLevel, index, size)
		for i := index * tileWidth; i < uint64(len(entries)) && (i < (index+1)*tileWidth || name.width < tileWidth); i++ {
			bundle = appendToBundle(bundle, entries[i])
		}
		must(0, os.WriteFile(filepath.Join(dir, name.path()), bundle, 0o644))
	}
}

var tamperings = map[string]func(entries [][]byte, at int) [][]byte{
	"changed": func(entries [][]byte, at int) [][]byte {
		entries[at] = slices.Clone(entries[at])
		entries[at][at*7%len(entries[at])] ^= 1
		return entries
	},
	"dropped": func(entries [][]byte, at int) [][]byte { return slices.Delete(entries, at, at+1) },
	"added":   func(entries [][]byte, at int) [][]byte { return slices.Insert(entries, at, entries[(at+333)%500]) },
	"reordered": func(entries [][]byte, at int) [][]byte {
		other := min(at+1+at%300, len(entries)-1)
		entries[at], entries[other] = entries[other], entries[at]
		return entries
	},
}

func TestAuditNamesThePositionOfTampering(t *testing.T) {
	effort.Medium(t)
	l := found().grow("A", 280).replace("n4").grow("A", 600)
	positions := []int{0, 1, 255, 256, int(l.links[0].Position), 598}
	for position := range 599 {
		if *everyPosition || rand.New(rand.NewPCG(1, uint64(position))).IntN(100) == 0 {
			positions = append(positions, position)
		}
	}
	for name, tamper := range tamperings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, at := range positions {
				dir, position := t.TempDir(), uint64(at)
				l.export(t, dir)
				entries := tamper(slices.Clone(l.entries), at)

				rewrite(dir, l.size(), entries, false)
				_, err := l.audit(t, dir, nil)
				if fault, ok := errors.AsType[*Fault](err); !ok || fault.Position != position || fault.First != fault.Last || !strings.Contains(err.Error(), name) {
					t.Errorf("at %d: %v", at, err)
				}

				// With the hashes rewritten too, the root entries on either side bound it.
				rewrite(dir, l.size(), entries, true)
				_, err = l.audit(t, dir, nil)
				first, last := max(at-1, 0), at+1
				for first > 0 && entry.KindOf(l.entries[first]) != entry.KindRoot {
					first--
				}
				for entry.KindOf(l.entries[last]) != entry.KindRoot {
					last++
				}
				if name == "added" {
					last++
				}
				if fault, ok := errors.AsType[*Fault](err); !ok || !slices.IsSorted([]int{first, int(fault.First), at, int(fault.Last), last}) {
					t.Errorf("at %d, with the hashes rewritten: %v", at, err)
				}
			}
		})
	}
}

func TestAuditFindsDamageToEachFile(t *testing.T) {
	effort.Medium(t)
	l, dir := found().grow("A", 600), t.TempDir()
	l.export(t, dir)
	for name, content := range contents(dir) {
		path, flipped := filepath.Join(dir, name), []byte(content)
		flipped[len(flipped)/2] ^= 1
		for damage, do := range map[string]func() error{
			"flipped":  func() error { return os.WriteFile(path, flipped, 0o644) },
			"cut":      func() error { return os.WriteFile(path, []byte(content[:len(content)-2]), 0o644) },
			"extended": func() error { return os.WriteFile(path, []byte(content+"\x00\x01x"), 0o644) },
			"removed":  func() error { return os.Remove(path) },
		} {
			must(0, do())
			_, err := l.audit(t, dir, nil)
			if _, blamed := errors.AsType[*Fault](err); err == nil || blamed != strings.HasPrefix(name, "tile/entries") {
				t.Errorf("%s %s: %v", name, damage, err)
			}
			must(0, os.WriteFile(path, []byte(content), 0o644))
		}
	}
}

// A majority of nodes can certify anything. Only the replay shows that it breaks the rules.
func TestAuditCatchesWhatAMajorityCertified(t *testing.T) {
	sealed := func(l *ledger, member, signer string, w entry.Write) []byte {
		q := l.Request(signer, now+1000, w)
		header := entry.Header{Time: now, Member: member, Sealed: true, Seal: entry.Seal{Entries: 1, Key: q.Key, Expiry: q.Expiry, Signature: q.Signature}}
		return append(header.Append(nil), q.Bodies[0]...)
	}
	theft := trade.Transfer("shipper1/A3", 1, trade.Party{Member: "bank2"})
	for reason, crime := range map[string]func(*ledger) []byte{
		"not signed by":   func(l *ledger) []byte { return sealed(l, "bank1", "bank2", theft) },
		"hold":            func(l *ledger) []byte { return sealed(l, "bank2", "bank2", theft) },
		"has used":        func(l *ledger) []byte { return l.entries[3] },
		"state digest":    func(l *ledger) []byte { return l.rootEntry(func(r *entry.Root) { r.State[0] ^= 1 }) },
		"Merkle root":     func(l *ledger) []byte { return l.rootEntry(func(r *entry.Root) { r.Tree[0] ^= 1 }) },
		"runs backward":   func(l *ledger) []byte { return l.rootEntry(func(r *entry.Root) { r.Time-- }) },
		"end with a root": func(l *ledger) []byte { return sealed(l, "bank1", "bank1", theft) },
		"no vote": func(l *ledger) []byte {
			return entry.Transition(entry.NodeSet{Number: 1, Voters: l.Genesis.FirstSet().Voters[:2]})
		},
	} {
		l, dir := found().grow("A", 300), t.TempDir()
		l.record(crime(l))
		l.certify()
		l.export(t, dir)
		_, err := l.audit(t, dir, nil)
		if !strings.HasPrefix(fmt.Sprint(err), "position 300: ") || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

func TestAuditHoldsTheLineageToTheLedger(t *testing.T) {
	// The old set goes on signing after its retirement, with a lineage that leaves that out.
	l, dir := found().grow("A", 50).replace("n4").grow("A", 100), t.TempDir()
	position, checkpoint := l.links[0].Position, l.newest.Checkpoint
	checkpoint.Set = 0
	l.links, l.newest = nil, l.Certify(checkpoint, "n1", "n3")
	l.export(t, dir)
	_, err := l.audit(t, dir, nil)
	if fault, ok := errors.AsType[*Fault](err); !ok || fault.Position != position {
		t.Errorf("a hidden transition: %v", err)
	}

	// A set from another history signs this one, in which nobody voted for it.
	other := found().grow("A", 50).replace("n4")
	l, dir = found().grow("A", 100), t.TempDir()
	checkpoint = l.newest.Checkpoint
	checkpoint.Set = 1
	l.links, l.newest = other.links, other.Certify(checkpoint, "n1", "n4")
	l.export(t, dir)
	if _, err := l.audit(t, dir, nil); err == nil || !strings.Contains(err.Error(), "put in charge") {
		t.Errorf("a borrowed lineage: %v", err)
	}
}

// Changes stay in memory until a root entry, so an export with its root entries cut out must not be replayed to its end.
func TestAuditGivesUpOnALongRunWithNoRootEntry(t *testing.T) {
	effort.Medium(t)
	l, dir, value := found(), t.TempDir(), make([]byte, trade.MaxValueSize)
	for i := range maxUnrootedBytes/len(value) + 1 {
		l.write("bank1", trade.PutRecord("key", uint64(i), value, false))
	}
	l.commit()
	l.export(t, dir)
	_, err := l.audit(t, dir, nil)
	if fault, ok := errors.AsType[*Fault](err); !ok || !strings.Contains(fault.Error(), "no root entry") {
		t.Fatal(err)
	}
}
