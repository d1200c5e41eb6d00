package sealing

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

var ledger = entry.ID{7}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dated(s Secret) []Dated { return []Dated{{Secret: s}} }

// keyringOf gives a member a seed for each number, and the same number secret every time.
func keyringOf(member string, numbers ...byte) *Keyring {
	secrets := Secrets{Member: member, NumberSecrets: dated(Secret{99, member[0]})}
	for _, n := range numbers {
		secrets.Seeds = append(secrets.Seeds, Dated{Secret: Secret{n}})
	}
	return NewKeyring(&Seeds{Ledger: ledger, Members: []Secrets{secrets}})
}

var carrier, bank, rival = keyringOf("shipper1", 1), keyringOf("bank1", 2), keyringOf("bank3", 3)

func issue(k *Keyring, kind trade.Kind, clearID string) (*Document, trade.Label) {
	d, label, err := k.Issue(kind, clearID, k.Newest(trade.Issuer(clearID)).NumberKey)
	return must(d, err), label
}

// granting returns an issue whose envelope grants to bank1.
func granting(d *Document, label trade.Label) *trade.Event {
	e := &trade.Event{Op: trade.OpIssueBill, Document: d.ID, Label: label, Holder: trade.Party{Member: "bank1", Customer: must(d.Hide(Customer, "ACME"))}}
	e.Envelope = must(carrier.Envelope("shipper1", e, []Grant{{d, "bank1", bank.Newest("bank1").ReadingKey}}))
	return e
}

// These are examples 19 to 21 of RFC 9381, for ECVRF-EDWARDS25519-SHA512-ELL2. Drafts before it gave other proofs.
func TestTheLibraryFollowsRFC9381(t *testing.T) {
	for _, v := range [][4]string{
		{
			"9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60", "",
			"7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501",
			"9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cccf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54",
		},
		{
			"4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb", "72",
			"47b327393ff2dd81336f8a2ef10339112401253b3c714eeda879f12c509072ef055b48372bb82efbdce8e10c8cb9a2f9d60e93908f93df1623ad78a86a028d6bc064dbfc75a6a57379ef855dc6733801",
			"38561d6b77b71d30eb97a062168ae12b667ce5c28caccdf76bc88e093e4635987cd96814ce55b4689b3dd2947f80e59aac7b7675f8083865b46c89b2ce9cc735",
		},
		{
			"c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7", "af82",
			"926e895d308f5e328e7aa159c06eddbe56d06846abf5d98c2512235eaa57fdce35b46edfc655bc828d44ad09d1150f31374e7ef73027e14760d42e77341fe05467bb286cc2c9d7fde29120a0b2320d04",
			"121b7f9b9aaaa29099fc04a94ba52784d44eac976dd1a3cca458733be5cd090a7b5fbd148444f17f8daf1fb55cb04b1ae85a626e30a54b4b0f8abf4a43314a58",
		},
	} {
		key, input := ed25519.NewKeyFromSeed(must(hex.DecodeString(v[0]))), must(hex.DecodeString(v[1]))
		proof := ecvrf.Prove(key, input)
		if ok, output := ecvrf.Verify(key.Public().(ed25519.PublicKey), proof, input); !ok || hex.EncodeToString(proof) != v[2] || hex.EncodeToString(output) != v[3] {
			t.Errorf("input %q gives the proof %x and the output %x", v[1], proof, output)
		}
	}
}

func TestOnlyTheIssuerAndTheGranteeOpenADocument(t *testing.T) {
	d, label := issue(carrier, trade.KindBill, "shipper1/"+strings.Repeat("N", trade.MaxNumberLength))
	e, name := granting(d, label), Name{d.Kind, d.ID}
	if _, err := trade.ParseEvent(e.Write()); err != nil || !trade.IsSealed(d.ID) {
		t.Fatalf("%s: %v", d.ID, err)
	}
	restored := must(Restore(d.Kind, d.ID, d.Number, d.Secret()))
	for _, opened := range []*Document{must(bank.OpenGranted(name, label, e)), must(keyringOf("shipper1", 1, 9).OpenAsIssuer(d.Kind, d.ID, label)), restored} {
		if *opened != *d {
			t.Errorf("it opens as %+v", opened)
		}
	}
	_, granted := rival.OpenGranted(name, label, e)
	_, asIssuer := keyringOf("shipper1", 9).OpenAsIssuer(d.Kind, d.ID, label)
	_, otherKind := Open(ledger, trade.KindCredit, d.ID, label, d.Key)
	_, otherLedger := Open(entry.ID{8}, d.Kind, d.ID, label, d.Key)
	for i, err := range []error{granted, asIssuer, otherKind, otherLedger} {
		if !errors.Is(err, ErrUnreadable) {
			t.Errorf("stranger %d gets %v", i, err)
		}
	}
}

func TestANumberKeepsItsIDUnderANewSeedAndSharesNoMask(t *testing.T) {
	first, firstLabel := issue(carrier, trade.KindBill, "shipper1/BL-1")
	second, secondLabel := issue(keyringOf("shipper1", 1, 9), trade.KindBill, "shipper1/bl-1 ")
	if first.ID != second.ID || first.Key == second.Key {
		t.Fatalf("%+v and %+v", first, second)
	}
	a, b := granting(first, firstLabel).Envelope, granting(second, secondLabel).Envelope
	for i := range KeySize {
		if at := readingKeySize + 1 + i; a[at]^b[at] != first.Key[i]^second.Key[i] {
			return
		}
	}
	t.Error("whoever has one key learns the other")
}

func TestEachRecoveryGivesANumberAnotherKey(t *testing.T) {
	first, second := merkle.Hash{1}, merkle.Hash{2}
	latest, keys := carrier.After(first, second), map[Key]bool{}
	last, lastLabel := issue(latest, trade.KindBill, "shipper1/BL-1")
	forms := latest.OtherForms(*granting(last, lastLabel), func(Name) *Document { return last })
	for i, then := range []*Keyring{carrier.After(first), carrier} {
		d, label := issue(then, trade.KindBill, "shipper1/BL-1")
		if opened := must(latest.OpenAsIssuer(d.Kind, last.ID, label)); opened.Key != d.Key || !bytes.Equal(forms[i].Label.Box, label.Box) {
			t.Errorf("the issue from before %d recoveries is not recognized", i+1)
		}
		keys[d.Key] = true
	}
	replaced, _ := issue(carrier.After(first, merkle.Hash{3}), trade.KindBill, "shipper1/BL-1")
	if keys[replaced.Key], keys[last.Key] = true, true; len(keys) != 4 {
		t.Errorf("four issues have %d keys", len(keys))
	}
}

func TestATwinIsUnreadable(t *testing.T) {
	honest, label := issue(carrier, trade.KindBill, "shipper1/BL-1")
	other, _ := issue(carrier, trade.KindBill, "shipper1/BL-2")
	plain, _ := honest.decrypt("label", label.Box[1:])
	twin := trade.Label{NumberKey: label.NumberKey, Box: append([]byte{format}, other.encrypt("label", plain)...)}
	if d, err := Open(ledger, other.Kind, other.ID, twin, other.Key); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the twin opens as %+v: %v", d, err)
	}
}

func TestEveryFlippedBitOfALabelOrGrantIsUnreadable(t *testing.T) {
	d, label := issue(carrier, trade.KindBill, "shipper1/BL-1")
	e := granting(d, label)
	for _, part := range [][]byte{label.NumberKey, label.Box, e.Envelope} {
		for bit := 0; bit < 8*len(part); bit += 3 {
			part[bit/8] ^= 1 << (bit % 8)
			if _, err := bank.OpenGranted(Name{d.Kind, d.ID}, label, e); err == nil {
				t.Errorf("it opens without bit %d of %d", bit, 8*len(part))
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestNothingIsGrantedToWhatIsNoKey(t *testing.T) {
	d, label := issue(carrier, trade.KindBill, "shipper1/BL-1")
	smallOrder := append([]byte{format}, make([]byte, 32)...)
	for _, key := range [][]byte{nil, {format}, smallOrder, append([]byte{2}, bank.Newest("bank1").ReadingKey[1:]...)} {
		_, granting := carrier.Envelope("shipper1", granting(d, label), []Grant{{d, "bank1", key}})
		_, packing := Parcel{}.Pack(ledger, "bank1", key)
		if !errors.Is(granting, ErrReadingKey) || !errors.Is(packing, ErrReadingKey) {
			t.Errorf("%x gives %v and %v", key, granting, packing)
		}
	}
}

func TestTheLongestTextsFitTheRulesAndLongerOnesAreRefused(t *testing.T) {
	d, _ := issue(bank, trade.KindCredit, "bank1/LC-1")
	limits, hidden := map[Field]int{Customer: MaxCustomerLength, Drawing: MaxDrawingLength, Reference: MaxReferenceLength}, map[Field]string{}
	for f, limit := range limits {
		hidden[f] = must(d.Hide(f, strings.Repeat("A", limit)))
		for _, text := range []string{strings.Repeat("A", limit+1), "A\x00", StandIn("x")} {
			if _, err := d.Hide(f, text); err == nil {
				t.Errorf("the %s %q is hidden", f, text)
			}
		}
	}
	bills := []trade.BillVersion{{ID: "shipper1/B"}}
	must(trade.ParseEvent(trade.HonourFor(d.ID, hidden[Reference], hidden[Drawing], bills, trade.Party{Customer: hidden[Customer]})))
}

// A party has the key, so it can encrypt anything.
func TestATextHasOnlyOneToken(t *testing.T) {
	d, _ := issue(carrier, trade.KindBill, "shipper1/BL-1")
	token := must(d.Hide(Customer, "ACME"))
	forged := []string{token + "=", token[:20] + "\n" + token[20:], must(d.Hide(Reference, "ACME")), "ACME"}
	for _, plain := range []string{"ACME", pad("ACME") + strings.Repeat("\x00", padStep), pad("ACME\x00X"), pad("AC ME"), pad("\x00"), pad(StandIn(token))} {
		forged = append(forged, Customer.alphabet().EncodeToString(d.encrypt(string(Customer), plain)))
	}
	for _, other := range forged {
		if text, err := d.Show(Customer, other); err == nil {
			t.Errorf("%q opens as %q", other, text)
		}
	}
}

func TestAViewShowsNoTokenAsACustomer(t *testing.T) {
	d, _ := issue(carrier, trade.KindBill, "shipper1/BL-1")
	holder, reader, stranger := trade.Party{Member: "bank1", Customer: must(d.Hide(Customer, "ACME"))}, View(func(Name) *Document { return d }), View(func(Name) *Document { return nil })
	b := trade.Bill{ID: d.ID, Holder: holder}
	if opened, readable := reader.Bill(b); !readable || opened.ID != "shipper1/BL-1" || opened.Holder.String() != "bank1:ACME" || reader.Words(b.Summary()) != opened.Summary() {
		t.Errorf("a party reads %s", opened.Summary())
	}
	if opened, readable := stranger.Bill(b); readable || opened.ID != d.ID || !IsStandIn(opened.Holder.Customer) {
		t.Errorf("a stranger reads %s", opened.Summary())
	}
	b.Holder.Customer = "ACME"
	if opened, readable := reader.Bill(b); readable || !IsStandIn(opened.Holder.Customer) {
		t.Errorf("garbage reads %s", opened.Summary())
	}
}

func TestAParcelOpensOnlyWholeAndForItsRecipient(t *testing.T) {
	sent := Parcel{Evidence: []byte("receipt"), Document: []byte("green coffee")}
	file := must(sent.Pack(ledger, "bank1", bank.Newest("bank1").ReadingKey))
	if got := must(keyringOf("bank1", 2, 9).Unpack(file)); !bytes.Equal(got.Evidence, sent.Evidence) || !bytes.Equal(got.Document, sent.Document) || bytes.Contains(file, sent.Document) {
		t.Errorf("it opens as %q", got)
	}
	if _, err := rival.Unpack(file); !errors.Is(err, ErrNoSecret) {
		t.Errorf("a rival gets %v", err)
	}
	for at := 0; at < len(file); at += 1 + at/16 {
		changed := slices.Clone(file)
		changed[at]++
		_, flipped := bank.Unpack(changed)
		if _, cut := bank.Unpack(file[:at]); flipped == nil || cut == nil {
			t.Errorf("it opens when changed or cut at byte %d", at)
		}
	}
}

func TestAnOldSeedNeverBecomesTheNewest(t *testing.T) {
	old, afterLoss := Draw(nil, 1000), Draw(nil, 2000)
	for _, c := range [][2][]Dated{{old, afterLoss}, {afterLoss, old}} {
		s := NewSeeds(ledger)
		must(0, s.Add(Secrets{Member: "bank1", Seeds: c[0]}, Secrets{Member: "bank1", Seeds: c[1]}, Secrets{Member: "bank1", Seeds: c[0]}))
		if got := must(ParseSeeds(s.Marshal(), ledger)).Of("bank1").Seeds; !slices.Equal(got, slices.Concat(old, afterLoss)) {
			t.Errorf("%v and %v give %v", c[0], c[1], got)
		}
	}
	if list := Draw(old, 0); list[1].Drawn <= list[0].Drawn {
		t.Error("a slow clock draws an older seed")
	}
}

func FuzzOpen(f *testing.F) {
	d, label := issue(carrier, trade.KindBill, "shipper1/BL-1")
	plain, _ := d.decrypt("label", label.Box[1:])
	f.Add(label.NumberKey, label.Box, granting(d, label).Envelope, plain)
	f.Fuzz(func(t *testing.T, numberKey, box, envelope []byte, plain string) {
		e := &trade.Event{Op: trade.OpTransfer, Document: d.ID, Envelope: envelope}
		granted, _ := bank.OpenGranted(Name{d.Kind, d.ID}, trade.Label{NumberKey: numberKey, Box: box}, e)
		forged, _ := Open(ledger, d.Kind, d.ID, trade.Label{NumberKey: numberKey, Box: append([]byte{format}, d.encrypt("label", plain)...)}, d.Key)
		for _, opened := range []*Document{granted, forged} {
			if opened != nil && opened.Number != d.Number {
				t.Fatalf("it opens as %+v", opened)
			}
		}
	})
}

func FuzzToken(f *testing.F) {
	d, _ := issue(carrier, trade.KindBill, "shipper1/BL-1")
	f.Add(pad("ACME"))
	f.Add(must(d.Hide(Drawing, "1")))
	f.Fuzz(func(t *testing.T, text string) {
		for _, field := range []Field{Customer, Drawing, Reference} {
			for _, token := range []string{text, field.alphabet().EncodeToString(d.encrypt(string(field), text))} {
				if shown, err := d.Show(field, token); err == nil && must(d.Hide(field, shown)) != token {
					t.Fatalf("%q is a second token of %q", token, shown)
				}
			}
			if token, err := d.Hide(field, text); err == nil && must(d.Show(field, token)) != text {
				t.Fatalf("%q does not come back", text)
			}
		}
		View(func(Name) *Document { return d }).Words(text)
	})
}

func FuzzFiles(f *testing.F) {
	f.Add(must(Parcel{Evidence: []byte("receipt")}.Pack(ledger, "bank1", bank.Newest("bank1").ReadingKey)))
	f.Add((&Seeds{SeedsFormat, ledger, []Secrets{{"bank1", dated(Secret{1}), dated(Secret{2})}}}).Marshal())
	f.Fuzz(func(t *testing.T, file []byte) {
		if p, err := bank.Unpack(file); err == nil && string(p.Evidence) != "receipt" {
			t.Fatalf("it opens as %q", p)
		}
		if s, err := ParseSeeds(file, ledger); err == nil && NewKeyring(must(ParseSeeds(s.Marshal(), ledger))).Fingerprint() != NewKeyring(s).Fingerprint() {
			t.Fatal("the seeds change when they are stored")
		}
	})
}

func BenchmarkSealing(b *testing.B) {
	d, label := issue(carrier, trade.KindBill, "shipper1/BL-1")
	e := granting(d, label)
	for name, step := range map[string]func(){
		"issue":    func() { issue(carrier, trade.KindBill, "shipper1/BL-1") },
		"transfer": func() { granting(d, label) },
		"open":     func() { must(bank.OpenGranted(Name{d.Kind, d.ID}, label, e)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
