package evidence

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var consortium = governancetest.New(1, 4, 4)

// proof returns a receipt from a history of some size, which shares only the genesis with that of another side.
func proof(side byte, position, size uint64, salt byte) *receipt.Receipt {
	write := func(i uint64) []byte {
		return entry.Write{Op: 1, Document: "d", Payload: []byte{side}}.Append((&entry.Header{Time: entry.Time(i), Member: "bank1"}).Append(nil))
	}
	var tree merkle.Tree
	g := consortium.Genesis
	for tree.Append(g.Hash()); tree.Size() < size; {
		tree.Append(merkle.LeafHash(write(tree.Size())))
	}
	r := &receipt.Receipt{
		Position: position, Entry: write(position), Path: must(merkle.ProveInclusion(&tree, position, size)),
		Certificate: consortium.Certify(entry.Checkpoint{Set: g.FirstSet().Number, Size: size, Root: tree.Root()}, governance.Names(g.FirstSet())...),
		Lineage:     receipt.Lineage{Genesis: g.Hash(), First: g.FirstSet()},
	}
	if salt != 0 {
		r.Salt = bytes.Repeat([]byte{salt}, 32)
	}
	return r
}

func dossierOf(history ...*receipt.Receipt) *dossier.Dossier {
	d := &dossier.Dossier{Format: dossier.Format, Salt: history[0].Salt, Lineage: history[0].Lineage, Document: []byte("bill")}
	for _, r := range history {
		d.History = append(d.History, dossier.ProofOf(r))
	}
	return d
}

// What becomes of an old file.
const (
	gone    = 'g' // the new one says as much
	merged  = 'm' // the receipt at its path has its salt, and the new certificate
	stays   = 's' // and that is no error
	aside   = 'a'
	refused = 'r' // it stays, and the caller must name another path
	failed  = 'f' // it stays, since the new one contradicts it or is not proved to extend it
)

func TestEveryOldFileUnderEveryNewOne(t *testing.T) {
	k, fetched := Keeper{Tell: t.Logf}, proof('a', 2, 8, 0)
	proved := func(_, _ *receipt.Anchor) error { return nil }
	unproved := func(_, _ *receipt.Anchor) error { return errors.New("no proof") }
	newer := dossierOf(proof('a', 2, 8, 1), proof('a', 3, 8, 1))
	writers := []func(path string) error{
		func(path string) error { return Write(path, []byte("new")) },
		func(path string) error { return k.Keep(path, fetched) },
		func(path string) error { return k.Store(path, fetched, nil) },
		func(path string) error { return k.Store(path, fetched, proved) },
		func(path string) error { return k.Store(path, fetched, unproved) },
		func(path string) error { return k.StoreDossier(path, newer, proved) },
		func(path string) error { return k.StoreDossier(path, newer, unproved) },
	}
	for name, c := range map[string]struct {
		old  []byte
		want string // a letter for each of the writers
	}{
		"an empty file":                       {nil, "ggggggg"},
		"a document":                          {[]byte("bill of lading"), "grrrrrr"},
		"a key":                               {[]byte("-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"), "rrrrrrr"},
		"a profile's settings":                {[]byte(`{"salt_secret": "AAAA"}`), "rrrrrrr"},
		"the genesis":                         {consortium.Genesis.Marshal(), "rrrrrrr"},
		"an anchor":                           {fetched.Anchor().Marshal(), "rrrrrrr"},
		"the same receipt, with its salt":     {proof('a', 2, 8, 1).Marshal(), "rssssrr"},
		"that, with an earlier certificate":   {proof('a', 2, 4, 1).Marshal(), "rssmfrr"},
		"that, with a later certificate":      {proof('a', 2, 12, 1).Marshal(), "rssaarr"},
		"another entry's receipt":             {proof('a', 3, 8, 0).Marshal(), "raaaarr"},
		"another document's receipt":          {proof('a', 3, 8, 2).Marshal(), "rarrrrr"},
		"a receipt of a fork's other side":    {proof('b', 2, 8, 0).Marshal(), "rffffrr"},
		"an earlier dossier":                  {must(dossierOf(proof('a', 2, 4, 1)).Marshal()), "rrrrrga"},
		"a dossier with another event":        {must(dossierOf(proof('a', 2, 8, 1), proof('a', 4, 8, 1)).Marshal()), "rrrrraa"},
		"the dossier of a different document": {must(dossierOf(proof('a', 2, 8, 2)).Marshal()), "rrrrrrr"},
	} {
		var got []byte
		for _, write := range writers {
			path := filepath.Join(t.TempDir(), "out.json")
			if err := os.WriteFile(path, c.old, 0o600); err != nil {
				t.Fatal(err)
			}
			got = append(got, fate(path, c.old, write(path)))
		}
		if string(got) != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func fate(path string, old []byte, err error) byte {
	held := map[string][]byte{}
	for _, name := range must(filepath.Glob(filepath.Join(filepath.Dir(path), "out*.json"))) {
		held[name] = must(os.ReadFile(name))
	}
	isOld := func(content []byte) bool { return bytes.Equal(content, old) }
	was, _ := receipt.Parse(old)
	now, _ := receipt.Parse(held[path])
	switch {
	case isOld(held[path]) && err == nil:
		return stays
	case isOld(held[path]) && errors.As(err, new(Misplaced)):
		return refused
	case isOld(held[path]):
		return failed
	case err != nil:
		return '!'
	case slices.ContainsFunc(slices.Collect(maps.Values(held)), isOld):
		return aside
	case was != nil && now != nil && bytes.Equal(was.Salt, now.Salt):
		return merged
	}
	return gone
}

func TestAReceiptThatAnOrderHadNoRoomForIsNotCalledGivenUp(t *testing.T) {
	const cases = "../../../receipt/testdata/cases/"
	order := must(receipt.ParseOrder(must(os.ReadFile(cases + "in-unlisted-tail.order.json"))))
	r := must(receipt.Parse(must(os.ReadFile(cases + "at-mark-of-order.json"))))
	if !isUnlistedBeside(r, &receipt.Receipt{Lineage: must(order.Installed(order.Lineage.ID())).Lineage()}) {
		t.Error("a command that replaces its file would call it given up")
	}
}
