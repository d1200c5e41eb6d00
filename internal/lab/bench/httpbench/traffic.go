package httpbench

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// The mix, in percent. The rest are transfers between the member's own customers.
const (
	issueShare  = 15
	recordShare = 10
)

const billText = `{"transportDocumentReference":"%s","transportDocumentTypeCode":"BOL","isToOrder":true,"isElectronic":true,` +
	`"issueDate":"2027-01-05","documentParties":{"shipper":{"partyName":"Example Exports","address":{"street":"1 Quay Road",` +
	`"city":"Santos","countryCode":"BR"}},"notifyParties":[{"partyName":"Example Imports","address":{"street":"2 Dock Lane",` +
	`"city":"Rotterdam","countryCode":"NL"}}]},"transports":{"plannedDepartureDate":"2027-01-06","plannedArrivalDate":"2027-01-24",` +
	`"portOfLoading":{"UNLocationCode":"BRSSZ"},"portOfDischarge":{"UNLocationCode":"NLRTM"}},"consignmentItems":[{` +
	`"descriptionOfGoods":["Green coffee in bags"],"HSCodes":["090111"],"cargoItems":[{"equipmentReference":"EXMU1234567",` +
	`"cargoGrossWeight":{"value":%d.5,"unit":"KGM"},"outerPackaging":{"numberOfPackages":320,"description":"Bags"}}]}]}`

// write is an issue, a transfer or a record.
type write struct {
	op      entry.Op
	id, ref string
	version uint64
	holder  trade.Party
	content []byte // a bill's document, or a record's value
}

// sender saves a write, and returns the version that the answer gives.
type sender func(*write) (version uint64, err error)

type traffic struct {
	member, prefix string

	mu     sync.Mutex
	random *rand.Rand
	made   int
	idle   []trade.BillVersion // the bills that have no write in flight
}

func newTraffic(member string, seed uint64) *traffic {
	return &traffic{member: member, prefix: cryptorand.Text()[:8] + "-", random: rand.New(rand.NewPCG(seed, 0))}
}

// step sends the next write, and checks its answer.
func (t *traffic) step(send sender) error {
	w := t.next()
	version, err := send(&w)
	switch {
	case err != nil || w.op == trade.OpPutRecord:
		return err
	case version != w.version+1:
		return fmt.Errorf("a write to %s at version %d left it at version %d", w.id, w.version, version)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle = append(t.idle, trade.BillVersion{ID: w.id, Version: version})
	return nil
}

func (t *traffic) next() write {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.made++
	number := t.prefix + strconv.Itoa(t.made)
	holder := trade.Party{Member: t.member, Customer: "c" + strconv.Itoa(t.made)}
	switch kind := t.random.IntN(100); {
	case kind < issueShare || len(t.idle) == 0:
		return write{op: trade.OpIssueBill, id: t.member + "/" + number, holder: holder, content: fmt.Appendf(nil, billText, number, t.made)}
	case kind < issueShare+recordShare:
		return write{op: trade.OpPutRecord, id: number, ref: number, content: fmt.Appendf(nil, "%0100d", t.made)}
	}
	i, last := t.random.IntN(len(t.idle)), len(t.idle)-1
	bill := t.idle[i]
	t.idle[i], t.idle = t.idle[last], t.idle[:last]
	return write{op: trade.OpTransfer, id: bill.ID, version: bill.Version, holder: holder}
}
