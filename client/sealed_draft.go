package client

import (
	"bytes"
	"context"
	"maps"
	"slices"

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

// draftApproval returns the write of an approved event with its envelope, and the reading keys that this grants to, by member.
func (k *actionKeys) draftApproval(ctx context.Context, e trade.Event) (_ entry.Write, readers map[string][]byte, err error) {
	var grants []sealing.Grant
	if e.NamesSealed() {
		e.Envelope, grants, err = k.envelope(ctx, &e)
	}
	readers = map[string][]byte{}
	for _, grant := range grants {
		readers[grant.Reader] = grant.ReadingKey
	}
	return e.Write(), readers, err
}

// draftKeys returns the keys that open an approved event.
func (k *actionKeys) draftKeys(ctx context.Context, e trade.Event) (keys []DraftKey, err error) {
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
	return keys, err
}

// checkReaders keeps a draft from granting to a reading key that has been replaced since, and so may have been stolen. If its event
// is saved already, it returns that receipt, and even then no node gets the draft.
func (s actionSaver) checkReaders(ctx context.Context, d *Draft, approval entry.Write) (*Saved, error) {
	if !d.IsApproval() || len(d.Readers) == 0 {
		return nil, nil
	}
	roster, err := s.ledger.Roster(ctx, Read{})
	if err != nil {
		return nil, err
	}
	for _, reader := range slices.Sorted(maps.Keys(d.Readers)) {
		if bytes.Equal(roster.SealingOf(reader).ReadingKey, d.Readers[reader]) {
			continue
		}
		e, _ := trade.ParseEvent(approval) // Describe has parsed it
		e.Envelope = nil
		if saved, err := s.ledger.isSaved(ctx, &e); err != nil {
			return nil, err
		} else if saved {
			return s.findQuickerApproval(ctx, e.Write())
		}
		return nil, errorf(NotNow, RuleNoReadingKey, "%s has changed its reading key since the draft was made, and the old one may be stolen: prepare and sign the draft again", reader)
	}
	return nil, nil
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
