package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const (
	registers = 3
	// registerLife keeps the history of each register short enough for Porcupine.
	registerLife = 4 * time.Second
	// readPatience is short so that a dead node does not hold a session up, yet long enough that a
	// paused node usually wakes to a read that is still waiting.
	readPatience = 250 * time.Millisecond
)

// session does one thing at a time, each read at another node.
type session struct {
	*Load
	number int
	client *client.Client
	random *rand.Rand
	nodes  []string
}

// runSession lets only every other session write, so that reads go on while writes cannot.
func (l *Load) runSession(ctx context.Context, number int, c *client.Client) {
	s := &session{Load: l, number: number, client: c, random: rand.New(rand.NewPCG(l.Seed, uint64(number)))}
	for step := 0; ctx.Err() == nil; step++ {
		if step%128 == 0 || len(s.nodes) == 0 {
			s.findNodes(ctx)
		}
		register := fmt.Sprintf("%s/register/%d/%d", l.prefix, time.Now().UnixNano()/int64(registerLife), s.random.IntN(registers))
		b, found := l.bills.pick(s.random, false)
		switch draw := s.random.IntN(10); {
		case draw < 4 && number%2 == 0:
			ref := fmt.Sprintf("%s/session/%d/%d", l.prefix, number, step)
			note := record.Write{Session: number, Register: true, Value: record.FingerprintOf(ref)}
			l.Write(c, trade.AppendRecord(register, ref, []byte(ref), true), note)
		case draw < 7:
			s.read(ctx, register, trade.RecordKey, recordState)
		case draw < 9 || !found:
			s.read(ctx, l.hotRecord(s.random.Uint64N(3)), trade.RecordKey, recordState)
		default:
			s.read(ctx, b.id, trade.BillKey, billState)
		}
		time.Sleep(time.Duration(s.random.IntN(8000)) * time.Microsecond)
	}
}

// patience allows for a read that goes to a distant node, on to the leader, and on to its majority.
func (s *session) patience() time.Duration { return readPatience + 3*s.Regions }

func (s *session) findNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	roster, _, err := s.Roster(ctx, s.client)
	if err != nil {
		return // the old list will do
	}
	s.nodes = nil
	for _, node := range roster.Nodes {
		if node.Role != governance.Retired {
			s.nodes = append(s.nodes, node.Name)
		}
	}
}

func (s *session) read(ctx context.Context, document string, key func(string) []byte, state func(string, []byte) (record.Fingerprint, error)) {
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	read := record.Read{Session: s.number, Key: record.FingerprintOf(document), Linearizable: s.random.IntN(2) == 0, Call: record.Now()}
	if i := s.random.IntN(len(s.nodes) + 1); i < len(s.nodes) {
		read.Node = s.nodes[i]
	}
	values, err := s.client.Get(ctx, client.Read{Stale: !read.Linearizable, Node: read.Node}, key(document))
	if err != nil {
		return // a node may always decline to answer
	}
	read.Return, read.Size = record.Now(), values.Position+1
	if row := values.Values[0]; len(row) > 0 {
		if read.Value, err = state(document, row); err != nil {
			s.Incident("%s served a row for %s that does not parse: %v", read.Node, document, err)
		}
	}
	s.Add(func(r *record.Record) { r.Reads = append(r.Reads, read) })
}

func recordState(key string, row []byte) (record.Fingerprint, error) {
	decoded, err := trade.DecodeRecord(key, row)
	return record.FingerprintOf(string(decoded.Value)), err
}

func billState(id string, row []byte) (record.Fingerprint, error) {
	decoded, err := trade.DecodeBill(id, row)
	return bill{id, decoded.Version, decoded.Holder.Member}.state(), err
}
