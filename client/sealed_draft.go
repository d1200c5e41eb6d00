package client

import (
	"context"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// DraftKey lets the offline signer of an approval read one of its sealed documents. The proof in the label ties the number to the id, so a
// dishonest preparer cannot show another number. At worst a customer that it shows is garbage to the parties.
type DraftKey struct {
	ID        string `json:"id"`
	NumberKey []byte `json:"number_key"`
	Label     []byte `json:"label"`
	Key       []byte `json:"key"`
}

// draftApproval returns the write of an approved event, with its envelope, and the keys that open it.
func (k *actionKeys) draftApproval(ctx context.Context, e trade.Event) (_ entry.Write, keys []DraftKey, err error) {
	if e.NamesSealed() {
		if e.Envelope, err = k.envelope(ctx, &e); err != nil {
			return entry.Write{}, nil, err
		}
	}
	var documents []*sealing.Document
	err = k.open(ctx, func(view sealing.View) {
		documents, view = nil, k.sealer.withFiled(view, &e)
		for _, name := range sealing.Mentioned(e) {
			if d := view(name); d != nil {
				documents = append(documents, d)
			}
		}
	})
	for i := 0; i < len(documents) && err == nil; i++ {
		d := documents[i]
		first := target{label: e.LabelOf(d.Kind, d.ID)}
		if first.label.IsZero() {
			first, _, err = k.sealer.issued(ctx, sealing.Name{Kind: d.Kind, ID: d.ID})
		}
		keys = append(keys, DraftKey{d.ID, first.label.NumberKey, first.label.Box, d.Key[:]})
	}
	return e.Write(), keys, err
}

// describeEvent says what an approved event does, as far as the draft's keys open it.
func (d *Draft) describeEvent(e trade.Event) string {
	documents := map[sealing.Name]*sealing.Document{}
	for _, name := range sealing.Mentioned(e) {
		for _, key := range d.Keys {
			if _, tried := documents[name]; !tried && key.ID == name.ID && len(key.Key) == sealing.KeySize {
				documents[name], _ = sealing.Open(d.Ledger, name.Kind, name.ID, trade.Label{NumberKey: key.NumberKey, Box: key.Label}, sealing.Key(key.Key))
			}
		}
	}
	opened, readable := sealing.View(func(name sealing.Name) *sealing.Document { return documents[name] }).Event(e)
	return opened.Describe() + Sealed{Unreadable: !readable}.Note()
}
