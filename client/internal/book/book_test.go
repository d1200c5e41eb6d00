package book

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

var documents = flag.Int("documents", 1_000_000, "how many documents the benchmark's book holds")

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSearchAgreesWithANaiveTwin(t *testing.T) {
	b, r := Book(filepath.Join(t.TempDir(), "book")), rand.New(rand.NewPCG(1, 2))
	var twin []Document // oldest first
	var place Place
	for round := range 30 {
		var page []Document
		for _, n := range r.Perm(300)[:r.IntN(60)] {
			d := Document{
				Kind: []trade.Kind{trade.KindBill, trade.KindCredit}[n%2], ID: fmt.Sprint("m1/", n), Number: fmt.Sprint("M1/", n), Value: []byte{byte(round)},
				Entered: entry.Time(round + 1), State: byte(1 + r.IntN(3)), Customers: []string{fmt.Sprint(r.IntN(20))},
			}
			page = append(page, d)
			if i := slices.IndexFunc(twin, func(old Document) bool { return old.ID == d.ID }); i >= 0 {
				twin[i].State, twin[i].Value, twin[i].Customers = d.State, d.Value, slices.Concat(twin[i].Customers, d.Customers)
			} else {
				twin = append(twin, d)
			}
		}
		next := Place{Basis: "a", Next: place.Next + 1}
		check(t, b.Add(place, next, page))
		check(t, b.Add(place, Place{Basis: "a", Next: 99}, []Document{{Kind: trade.KindBill, ID: "m1/LOSER"}})) // of a race
		place = next
		for range 10 {
			f := Filter{Limit: 1 + r.IntN(80), Part: []string{"", "1", "/2", "M1/"}[r.IntN(4)], State: byte(r.IntN(3)), Since: entry.Time(r.IntN(4)), Until: entry.Time(r.IntN(2) * 6)}
			if f.Kind = []trade.Kind{0, trade.KindBill}[r.IntN(2)]; r.IntN(2) == 0 {
				f.Customers = []string{"3", "4"}
			}
			compare(t, b, f, twin)
		}
	}
	check(t, b.Add(place, Place{Basis: "b", Next: 1}, nil))
	compare(t, b, Filter{Limit: 1}, nil)
}

func compare(t *testing.T, b Book, f Filter, twin []Document) {
	var got, want []string
	var counts [256]int
	for _, d := range slices.Backward(twin) {
		number := d.Number
		if !strings.Contains(f.Part, "/") {
			_, number, _ = strings.Cut(number, "/")
		}
		if f.Kind != 0 && d.Kind != f.Kind || !strings.Contains(number, f.Part) || d.Entered < f.Since || f.Until != 0 && d.Entered > f.Until ||
			f.Customers != nil && !slices.ContainsFunc(d.Customers, func(c string) bool { return slices.Contains(f.Customers, c) }) {
			continue
		}
		if counts[d.State]++; f.State == 0 || f.State == d.State {
			want = append(want, fmt.Sprintf("%s %x %d", d.ID, d.Value, d.Entered))
		}
	}
	for more := true; more; more = f.Before != 0 {
		found, err := b.Search(f)
		if check(t, err); found.Counts != counts {
			t.Fatalf("%+v counts %v, and not %v", f, found.Counts[:4], counts[:4])
		}
		for _, d := range found.Documents {
			got = append(got, fmt.Sprintf("%s %x %d", d.ID, d.Value, d.Entered))
		}
		f.Before = found.Next
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%+v finds %v, and not %v", f, got, want)
	}
}

// BenchmarkSearch first fills a book with bills whose ids come in no order, as sealed ones do.
func BenchmarkSearch(b *testing.B) {
	book, r := Book(filepath.Join(b.TempDir(), "book")), rand.New(rand.NewPCG(1, 2))
	var place Place
	b.Run("fill", func(b *testing.B) {
		for int(place.Next) < *documents {
			page := make([]Document, 8000)
			for i := range page {
				n := int(place.Next) + i
				page[i] = Document{
					Kind: trade.KindBill, ID: fmt.Sprintf("shipper1/~s%020x", r.Uint64()), Number: fmt.Sprintf("SHIPPER1/TWL-2027-%08d", n), Value: make([]byte, 90),
					Entered: entry.Time(n), State: byte(1 + n%5), Customers: []string{fmt.Sprint("bank1:c", r.IntN(50_000))},
				}
				if n%2 == 0 {
					page[i].Customers = []string{"bank1:giant"}
				}
			}
			next := Place{Next: place.Next + uint64(len(page))}
			check(b, book.Add(place, next, page))
			place = next
		}
		info, err := os.Stat(string(book))
		check(b, err)
		b.ReportMetric(float64(info.Size())/float64(place.Next), "B/document")
		b.ReportMetric(float64(place.Next)/b.Elapsed().Seconds(), "documents/s")
	})
	for name, f := range map[string]Filter{
		"all": {}, "customer": {Customers: []string{"bank1:c7"}}, "customer of half": {Customers: []string{"bank1:giant"}},
		"rare part": {Part: "01234"}, "common part": {Part: "2027"}, "state and date": {State: 2, Since: 1000, Until: 500_000},
	} {
		b.Run(name, func(b *testing.B) {
			for f.Limit = 100; b.Loop(); {
				_, err := book.Search(f)
				check(b, err)
			}
		})
	}
}
