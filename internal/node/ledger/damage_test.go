package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// damageEachFile calls check with copies of a ledger in which one file has been changed by harm.
func damageEachFile(t *testing.T, memory *vfs.MemFS, harm func(data []byte) [][]byte, check func(fs vfs.FS, path string) error) {
	t.Helper()
	all := contents(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	for _, path := range slices.Sorted(maps.Keys(all)) {
		for i, harmed := range harm(all[path]) {
			fs := memory.CrashClone(vfs.CrashCloneCfg{})
			if harmed == nil {
				must(t, fs.Remove(path))
			} else {
				must(t, disk.ReplaceFile(fs, path, harmed))
			}
			if err := check(fs, path); err != nil {
				t.Fatal(fmt.Errorf("%s, case %d: %w", path, i, err))
			}
		}
	}
}

// harms returns a file removed, emptied, cut short and zeroed, and with one bit flipped in every so many bytes.
func harms(every int) func(data []byte) [][]byte {
	return func(data []byte) [][]byte {
		all := [][]byte{nil, {}, data[:len(data)/2], make([]byte, len(data))}
		for at := 0; at < len(data); at += every {
			flipped := slices.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			all = append(all, flipped)
		}
		return all
	}
}

// crashedWithTail returns a disk with an archive, and a log of committed and uncommitted frames.
func crashedWithTail(t testing.TB) (*driver, *vfs.MemFS) {
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 5, memory, Tiny())
	d.grow(70)
	d.reopen()
	d.grow(76)
	d.now.term = 4
	d.SetVote(4, "n4")
	for range 3 {
		d.add(2)
		must(t, d.write())
	}
	return d, memory
}

// Whatever happens to one file, the ledger opens and answers nothing wrongly. It has all that was
// synced or says that it has not, and a peer's copy makes its history whole.
func TestDamageToAnyFile(t *testing.T) {
	effort.Medium(t)
	d, memory := crashedWithTail(t)
	outcomes := map[string]int{}
	damageEachFile(t, memory, harms(13), func(fs vfs.FS, file string) error {
		l, err := Open(fs, folder, Tiny())
		if err != nil {
			return err
		}
		if err := serves(l, d.synced, true); err != nil {
			return err
		}
		scrub(t, l)
		outcome := "unharmed"
		switch {
		case l.Damaged():
			outcome = "damaged"
			if l.Stamp() != (platform.Stamp{}) || l.Size() != l.Committed() {
				return errors.New("a damaged ledger keeps its stamp or an unproved tail")
			}
		case l.Stamp() != d.synced.stamp:
			outcome = "behind its counter"
		case !l.Whole():
			if _, err = l.Reclaim(everything); err != nil {
				return err
			} else if outcome = "mended alone"; !l.Whole() {
				outcome = "repaired"
				fill(t, l, d.Ledger)
			}
		}
		outcomes[path.Ext(file)+" "+outcome]++
		if outcome == "damaged" || outcome == "behind its counter" {
			return serves(l, d.synced, false)
		}
		must(t, l.Close())
		checkCrash(t, fs, d.synced)
		return nil
	})
	want := []string{
		" unharmed", ".base unharmed", ".log behind its counter", ".log damaged", ".log unharmed",
		".pack mended alone", ".pack repaired",
	}
	if got := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(got, want) {
		t.Fatalf("the outcomes were %v", outcomes)
	}
	t.Log(outcomes)
}

func TestOnlyTheLastFrameIsTakenForTorn(t *testing.T) {
	d, memory := crashedWithTail(t)
	for i, f := range d.log.frames {
		fs, file := memory.CrashClone(vfs.CrashCloneCfg{}), folder+"/"+f.run.file.name
		data := contents(t, fs)[file]
		data[f.run.offset+20] ^= 1
		must(t, disk.ReplaceFile(fs, file, data))
		for range 2 { // The mark outlasts a restart.
			l, err := Open(fs, folder, Tiny())
			must(t, err)
			if term, _ := l.Vote(); l.Damaged() != (i < len(d.log.frames)-1) || term != 4 {
				t.Fatalf("frame %d of %d: damaged is %t, and the term %d", i, len(d.log.frames), l.Damaged(), term)
			}
			must(t, errors.Join(l.Write(l.Cut(platform.Stamp{})), l.Close()))
		}
		l, err := Open(fs, folder, Tiny())
		must(t, err)
		must(t, errors.Join(l.Write(l.Cut(platform.Stamp{Start: 9, Sync: 1})), l.Close()))
		if l, err = Open(fs, folder, Tiny()); err != nil || l.Damaged() {
			t.Fatalf("a stamp did not clear the mark: %v", err)
		}
	}
}

func TestLossOfBothBasesIsDamage(t *testing.T) {
	d, memory := crashedWithTail(t)
	fs := memory.CrashClone(vfs.CrashCloneCfg{})
	must(t, errors.Join(fs.Remove(folder+"/1.base"), fs.Remove(folder+"/2.base")))
	l, err := Open(fs, folder, Tiny())
	must(t, err)
	if term, _ := l.Vote(); !l.Damaged() || term != 4 {
		t.Fatalf("damaged is %t, and the term %d", l.Damaged(), term)
	}
	must(t, serves(l, d.synced, false))
}

func TestBug30LostIndexIsRebuiltWithoutPeers(t *testing.T) {
	for name, harm := range map[string]func(data []byte, index int) []byte{
		"zeroed":   func(data []byte, index int) []byte { clear(data[index:]); return data },
		"cut off":  func(data []byte, index int) []byte { return data[:index] },
		"one page": func(data []byte, index int) []byte { data[index+40]++; return data },
	} {
		d := newDriver(t, 1, vfs.NewMem(), Tiny())
		d.grow(300)
		must(t, errors.Join(d.moveBase(), d.Inspect(), d.Close(), d.fs.Remove(folder+"/"+rootsName)))
		before := d.backup()
		for path, data := range d.backup() {
			index := 0
			for h, ok := pack.ParseHeader(data); ok; h, ok = pack.ParseHeader(data[index:]) {
				index += int(h.Length)
			}
			d.put(map[string][]byte{path: harm(data, index)})
		}
		d.open()
		must(t, serves(d.Ledger, d.synced, true))
		d.mendAlone()
		if must(t, differs(d.Ledger, d.synced)); !maps.EqualFunc(before, d.backup(), bytes.Equal) {
			t.Errorf("%s: the packs are not as they were", name)
		}
	}
}

// A bit can also flip in memory, before the checksum is taken.
func TestBug31WrongHashUnderAGoodChecksumIsNotKept(t *testing.T) {
	for _, wrongEntry := range []bool{false, true} {
		d := newDriver(t, 1, vfs.NewMem(), Tiny())
		d.grow(150)
		d.reopen()
		peer, flipped := d.twin(), false
		must(t, errors.Join(d.fs.Remove(d.packAt(40).path), d.Inspect()))
		_, err := d.archive.store(Span{32, 64}, peer, func(position uint64) (*pack.Bundle, error) {
			b, err := peer.archive.read(position)
			if position == 40 && !flipped && wrongEntry {
				b.Entries[1][3], flipped = b.Entries[1][3]^4, true
			} else if position == 40 && !flipped {
				b.Root[20], flipped = b.Root[20]^4, true
			}
			return b, err
		}, nil)
		if must(t, err); (serves(d.Ledger, d.now, false) != nil) != wrongEntry {
			t.Fatalf("a wrong entry is %t, and it serves: %v", wrongEntry, serves(d.Ledger, d.now, false))
		}
		d.mendAlone()
		fill(t, d.Ledger, peer.Ledger)
		must(t, serves(d.Ledger, d.now, false))
	}
}

func TestFillRefusesWhatIsNotInTheTree(t *testing.T) {
	source, other := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 2, vfs.NewMem(), Tiny())
	source.grow(100)
	other.grow(100)
	base, err := source.Base(source.Size())
	must(t, err)
	fs := vfs.NewMem()
	must(t, Rebase(fs, folder, Tiny(), base))
	l, err := Open(fs, folder, Tiny())
	must(t, err)
	for name, spoil := range map[string]func(s *Stretch){
		"a changed entry":  func(s *Stretch) { s.Entries[3] = []byte("x") },
		"swapped entries":  func(s *Stretch) { s.Entries[0], s.Entries[1] = s.Entries[1], s.Entries[0] },
		"a short bundle":   func(s *Stretch) { s.Entries = s.Entries[1:] },
		"no entries":       func(s *Stretch) { s.Entries = nil },
		"a changed edge":   func(s *Stretch) { s.Edge[0][0]++ },
		"a short edge":     func(s *Stretch) { s.Edge = nil },
		"another position": func(s *Stretch) { s.First = 16 },
		"a false waypoint": func(s *Stretch) { c := *s.Waypoints[0]; c.Root[0]++; s.Waypoints[0] = &c },
		"another ledger":   func(s *Stretch) { from, _ := other.Extract(Span{8, 40}, math.MaxInt); *s = *from },
	} {
		s, err := source.Extract(Span{8, 40}, math.MaxInt)
		must(t, err)
		proof, err := merkle.ProveConsistency(source, s.End(), l.Size())
		must(t, err)
		if spoil(s); l.Fill(s, l.Size(), proof) == nil || l.Missing()[0] != (Span{0, base.First}) {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestHistoryIsReclaimedAfterTheLossOfBothBases(t *testing.T) {
	d, source := newDriver(t, 1, vfs.NewMem(), Tiny()), newDriver(t, 1, vfs.NewMem(), Tiny())
	d.grow(110)
	source.grow(120)
	base, err := source.Base(source.Size())
	must(t, errors.Join(err, d.Close(), d.fs.Remove(folder+"/1.base"), d.fs.Remove(folder+"/2.base")))
	must(t, Rebase(d.fs, folder, Tiny(), base))
	d.synced = source.synced
	d.open()
	// Older history can be checked only once the tree to its right is known, so the gap comes first.
	rift, err := source.Extract(Span{96, base.First}, math.MaxInt)
	must(t, err)
	proof, err := merkle.ProveConsistency(source, rift.End(), d.Size())
	must(t, errors.Join(err, d.Fill(rift, d.Size(), proof)))
	if d.mendAlone(); !d.Damaged() || !d.Whole() {
		t.Fatalf("damaged is %t, and the holes are %v", d.Damaged(), d.Missing())
	}
	d.grow(200)
	d.reopen()
	must(t, differs(d.Ledger, d.synced))
}
