package office

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const (
	positionHeader = "Tidewater-Position"
	retryPause     = 10 * time.Millisecond
)

// put is a request that sets a record to its own idempotency key.
type put struct{ record, key string }

func (p *pair) newPut(name, key string) put {
	return put{p.prefix + "/gateway/" + name, p.prefix + "/" + key}
}

// answer is the part of a gateway's answer that a caller uses.
type answer struct {
	status  int
	session uint64 // the position in the header

	Position  uint64
	Duplicate bool
	Receipt   json.RawMessage
	Value     []byte
	Approval  *trade.Approval
	Lapsed    bool `json:"offer_lapsed"`
	Rule      string
	Detail    string
}

// runCaller is a member's own system, which follows docs/gateway.md. It sends every request twice
// or more, to both gateways, and carries its session from one to the other.
func (p *pair) runCaller(ctx context.Context, session int) {
	random := p.random(session)
	var earlier []put
	var seen uint64
	for step := 0; ctx.Err() == nil; step++ {
		request, side := p.newPut(fmt.Sprint(random.IntN(4)), fmt.Sprint(session, "/", step)), random.IntN(2)
		earlier = append(earlier, request)
		var beside sync.WaitGroup
		switch random.IntN(3) {
		case 0: // at the same moment
			beside.Go(func() { p.send(ctx, request, side+1, 0) })
		case 1: // after hanging up on the first
			p.abandon(ctx, request, side+1, time.Duration(random.Int64N(int64(3*time.Millisecond))))
		default: // long after
			old := earlier[random.IntN(len(earlier))]
			beside.Go(func() { p.send(ctx, old, side+1, 0) })
		}
		seen = max(seen, p.send(ctx, request, side, session).Position)
		seen = max(seen, p.show(ctx, request.record, side+1, session, seen, random.IntN(2) == 0))
		beside.Wait()
		pause(ctx, random, 40*time.Millisecond)
	}
}

func (p *pair) exchange(ctx context.Context, side int, method, path string, header http.Header, body []byte) (a answer, err error) {
	response, err := p.call(ctx, side, method, path, header, body)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	a.status = response.StatusCode
	a.session, _ = strconv.ParseUint(response.Header.Get(positionHeader), 10, 64) // without it, the session goes back, and is caught
	return a, json.NewDecoder(response.Body).Decode(&a)
}

func (p *pair) post(ctx context.Context, request put, side int) (answer, error) {
	body, err := json.Marshal(map[string]any{"id": request.record, "value": []byte(request.key)})
	if err != nil {
		return answer{}, err
	}
	return p.exchange(ctx, side, http.MethodPost, "/v1/records/put", http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {request.key}}, body)
}

// note begins the record of a request that is sent now.
func (p *pair) note(request put) record.Write {
	write := trade.AppendRecord(request.record, request.key, []byte(request.key), false)
	return record.Write{
		ID: record.Identify(p.member, write.Body()), Call: record.Now(),
		Key: record.FingerprintOf(request.record), Value: record.FingerprintOf(request.key),
	}
}

// abandon sends a request, and hangs up after a while.
func (p *pair) abandon(ctx context.Context, request put, side int, after time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, after)
	defer cancel()
	note := p.note(request)
	_, _ = p.post(ctx, request, side) // the point is that nobody hears the answer
	note.Return, note.Contested = record.Now(), true
	p.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
}

// send repeats a request at each gateway in turn until one gives its outcome, and records that as one write.
func (p *pair) send(ctx context.Context, request put, side, session int) record.Write {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), load.Patience)
	defer cancel()
	note := p.note(request)
	note.Session = session
	for ; note.Result == record.Unknown && ctx.Err() == nil; side++ {
		switch a, err := p.post(ctx, request, side); {
		case err != nil || a.status >= http.StatusInternalServerError:
			note.Reason = fmt.Sprint(a.status, " ", a.Detail, " ", err)
			time.Sleep(retryPause)
		case a.status == http.StatusOK:
			note.Result, note.Position, note.First, note.Reason = record.Saved, a.Position, !a.Duplicate, ""
			note.Leaf = p.receipt(a)
		default:
			note.Result, note.Reason = record.Refused, fmt.Sprint(a.status, " ", a.Detail)
		}
	}
	note.Return = record.Now()
	p.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
	return note
}

// receipt verifies the receipt in an answer from the genesis alone, and keeps it for the checker.
func (p *pair) receipt(a answer) (leaf record.Fingerprint) {
	parsed, err := receipt.Parse(a.Receipt)
	if err != nil {
		p.Incident("a gateway's receipt for position %d: %v", a.Position, err)
		return 0
	}
	p.Certificate(parsed.Certificate)
	p.Proof(a.Position, parsed, p.network.Genesis)
	return record.FingerprintOf(string(parsed.Entry))
}

// show reads a record, and returns the session's position afterwards.
func (p *pair) show(ctx context.Context, key string, side, session int, seen uint64, stale bool) uint64 {
	read := record.Read{Session: session, Key: record.FingerprintOf(key), Linearizable: !stale, Call: record.Now()}
	path := fmt.Sprintf("/v1/records/show?id=%s&stale=%t", key, stale)
	a, err := p.exchange(ctx, side, http.MethodGet, path, http.Header{positionHeader: {fmt.Sprint(seen)}}, nil)
	if err != nil || a.status >= http.StatusInternalServerError {
		return 0 // a gateway may always decline to answer
	}
	if a.status != http.StatusOK {
		p.Incident("a gateway answered a read of %s, which had been saved by position %d, with %d: %s", key, seen, a.status, a.Detail)
		return 0
	}
	read.Return, read.Size, read.Value = record.Now(), a.Position+1, record.FingerprintOf(string(a.Value))
	p.Add(func(r *record.Record) { r.Reads = append(r.Reads, read) })
	return a.session
}
