package governance_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/merkle"
)

// released makes a charter as code version 0.1.0 did.
func released(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = 0, 1 }

// Each digest comes from the release that brought its version. If one differs, ledgers of that release no longer replay.
var frozenDigests = map[int]string{
	1: "9e4b9068a3b0fe6bfe7240558a2998e9ef851918b6ff658a32f58837c6a391ec",
	2: "3ba67f0687fe28247cef532aed27eb6d9f23a6581d73d0613bb6419620e734e5",
	3: "0a4953a33c1bf475256ad731899f09b841e7acbb15de34d9c87eb0229b62c82e",
	4: "e1e8fcbf294f64134402e742b28283adc90ffbba2d6e724c62bc95c0ac079dda",
	5: "30c79850707a9a90176a8a5c97f63176e3f8e235d87ac08d1fd653712f9daa8f",
	6: "7fbb86f1cd1c6359a61ace20f99d8d8e83a45293d575562e4b5064d23cc017b1",
}

func TestReleasedVersionsOfGovernanceAreFrozen(t *testing.T) {
	effort.Medium(t)
	for version := 1; version <= governancetest.NewestFrozenVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			charter := func(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = version, version }
			if version == 1 {
				charter = released
			}
			wantRows(t, charter, version, frozenDigests[version])
		})
	}
}

func wantRows(t *testing.T, charter func(*governance.Charter), apply int, want string) {
	all := sha256.New()
	for seed := range uint64(40) {
		w, random := worldOf(t, governancetest.NewWith(1, 6, 5, charter)), rand.New(rand.NewPCG(seed, 1))
		var made []merkle.Hash
		for range 80 {
			switch version := fmt.Sprint("v", random.IntN(2)); random.IntN(12) {
			case 0:
				_ = w.transition()
			case 1:
				_ = w.handover()
			case 2, 3, 4, 5, 6:
				action := w.randomAction(random)
				if change := random.IntN(6); change < 2 {
					action.Code = []governance.CodeChange{{Drop: []string{version}}, {Accept: []governance.Code{{Version: version, Apply: apply}}}}[change]
				}
				if hash, err := w.tryPropose(action); err == nil {
					made = append(made, hash)
				}
			default:
				if len(made) > 0 {
					w.carry(made[len(made)-1-random.IntN(min(3, len(made)))])
				}
			}
			if governance.Sealing.In(apply) {
				w.sealAndReadClocks(all, random)
			}
			for _, key := range slices.Sorted(maps.Keys(w.rows)) {
				all.Write(append([]byte(key), w.rows[key]...))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != want {
		t.Fatalf("the rows hash to %s", got)
	}
}

// sealAndReadClocks makes a random one of the changes that version 6 has added, and writes what becomes of it.
func (w *world) sealAndReadClocks(out io.Writer, random *rand.Rand) {
	member := w.roster.Members[random.IntN(len(w.roster.Members))].Name
	key := func(sizes ...int) []byte {
		return bytes.Repeat([]byte{byte(random.IntN(3))}, sizes[random.IntN(len(sizes))])
	}
	switch kind := random.IntN(12); kind {
	case 0, 1:
		action := governance.Action{ResetTime: true}
		if kind == 0 {
			label := fmt.Sprint(w.position)
			card := governancetest.NewCard(member, w.Member(member).Class, w.NewKey("governance "+label), w.NewKey("writer "+label))
			action = governance.Action{Members: governance.MemberChange{Rekey: []governance.Card{card}}}
		}
		if hash, err := w.tryPropose(action); err == nil {
			w.carry(hash)
		}
	case 2, 3, 4, 5:
		const most = governance.MaxReadingKeySize
		keys := governance.SealingKeys{ReadingKey: key(0, 8, 8, 8, 8, 8, most, most+1), NumberKey: key(0, 1, governance.NumberKeySize, governance.NumberKeySize)}
		fmt.Fprintln(out, w.write(member, governance.PublishKeys(fmt.Sprint(w.position), keys)) == nil)
	default:
		w.readClocks(out, random)
	}
}

// readClocks applies a clock entry with random readings, and writes which dates and deadlines it allows.
func (w *world) readClocks(out io.Writer, random *rand.Rand) {
	skewed := func() entry.Time {
		skews := []time.Duration{0, 30 * time.Second, 5 * time.Minute, time.Hour}
		return w.now.Add(skews[random.IntN(len(skews))]*time.Duration(random.IntN(3)-1)) + entry.Time(random.IntN(3)-1)
	}
	readings := make([]entry.Time, 2+random.IntN(len(w.Nodes)-1))
	for i := range readings {
		readings[i] = skewed()
	}
	last, err := governance.DecodeClocks(w.rows.Get(governance.ClocksKey))
	w.must(err)
	e := w.ReadClocks(1, w.position-random.Uint64N(2), random.IntN(3) == 0, readings...)
	e.Readings = slices.DeleteFunc(e.Readings, func(r entry.Reading) bool {
		_, votes := w.roster.Voter(r.Node)
		return !votes && random.IntN(10) > 0
	})
	clocks, now, err := governance.ApplyClocks(w.rows, w.roster, last, w.position, 1, skewed(), e)
	if fmt.Fprintln(out, err == nil, int64(now)); err != nil {
		return
	}
	if w.position++; random.IntN(20) == 0 {
		clocks = clocks.AfterOrder(w.rows, skewed())
	}
	earliest, latest := clocks.Dates(now)
	fmt.Fprintf(out, "%d %d\n", earliest, latest)
	for _, signed := range []entry.Time{0, skewed(), skewed()} {
		d := clocks.Doubt(now, earliest+entry.Time(random.Int64N(int64(latest-earliest+1))), signed)
		fmt.Fprintf(out, "%d %d %d %v\n", d.Behind, d.Ahead, d.Floor, d.Unborne)
	}
}
