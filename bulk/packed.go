package bulk

import (
	"bytes"
	"math"
	"reflect"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// pack returns an item in a fraction of its memory, or nil if that would not give the very same item back. So an
// item that holds an error, or a field which this file does not know, stays as it is.
func pack(item *Item) []byte {
	p := packer{out: make([]byte, 0, 512)}
	if p.item(item); !reflect.DeepEqual(unpack(p.out), item) {
		return nil
	}
	return bytes.Clone(p.out)
}

func unpack(packed []byte) *Item {
	item, p := new(Item), packer{in: new(entry.NewReader(packed))}
	p.item(item)
	return item
}

// packer goes through an item's fields, and either appends each to out or, if it has an in, sets it from there.
type packer struct {
	out []byte
	in  *entry.Reader
}

func (p *packer) item(item *Item) {
	b := &item.Bill
	p.texts(&item.Place, &b.Number)
	p.flags(&item.Skipped, &b.Straight, &b.Blank)
	p.party(&b.Holder)
	p.party(&b.Endorsee)
	p.number(&item.Version)
	packOptional(p, &b.File, p.document)
	packList(p, &item.numbers, p.text)
	listed := item.checksum != noChecksum
	if p.flag(&listed); listed {
		p.checksum(&item.checksum)
	}
}

func (p *packer) document(d *document.Document) {
	p.checksum(&d.Checksum)
	p.flags(&d.JSON, &d.DCSA, &d.Waybill, &d.Request)
	p.texts(&d.Number, &d.Doubt)
	packOptional(p, &d.ToOrder, p.flag)
	packOptional(p, &d.Transport, p.document)
	packList(p, &d.Lacks, p.text)
	packList(p, &d.References, p.text)
	packList(p, &d.Replacements.Old, p.text)
	packList(p, &d.Replacements.New, p.text)
	packList(p, &d.Parties, func(party *document.Party) {
		p.texts((*string)(&party.Role), &party.Name)
		p.party(&party.OnLedger)
	})
}

func (p *packer) party(party *trade.Party) { p.texts(&party.Member, &party.Customer) }

func (p *packer) texts(all ...*string) {
	for _, text := range all {
		p.text(text)
	}
}

func (p *packer) flags(all ...*bool) {
	for _, flag := range all {
		p.flag(flag)
	}
}

func (p *packer) text(text *string) {
	if p.in != nil {
		*text = string(p.in.Bytes(math.MaxInt32))
	} else {
		p.out = entry.AppendBytes(p.out, *text)
	}
}

func (p *packer) number(number *uint64) {
	if p.in != nil {
		*number = p.in.Uint()
	} else {
		p.out = entry.AppendUint(p.out, *number)
	}
}

func (p *packer) flag(flag *bool) {
	var number uint64
	if *flag {
		number = 1
	}
	p.number(&number)
	*flag = number == 1
}

func (p *packer) checksum(sum *document.Checksum) {
	text := string(sum[:])
	p.text(&text)
	copy(sum[:], text)
}

func packOptional[T any](p *packer, value **T, content func(*T)) {
	present := *value != nil
	if p.flag(&present); !present {
		return
	}
	if *value == nil {
		*value = new(T)
	}
	content(*value)
}

func packList[T any](p *packer, list *[]T, each func(*T)) {
	count := uint64(len(*list))
	if p.number(&count); *list == nil && count > 0 {
		*list = make([]T, count)
	}
	for i := range *list {
		each(&(*list)[i])
	}
}
