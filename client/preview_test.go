package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// With the leader 80 ms away and a voter 2 ms away, a preview gives the receipt after 82 ms. Any fault in
// it leaves the reply, which comes after 160.
func TestPreviews(t *testing.T) {
	const early, late = 82 * time.Millisecond, 160 * time.Millisecond
	type shown struct {
		reply   protocol.WriteReply
		partial entry.Certificate
		rest    entry.Signer
		refused bool
	}
	for name, c := range map[string]struct {
		spoil func(*shown)
		wait  time.Duration
	}{
		"honest":                  {func(*shown) {}, early},
		"the neighbour has none":  {func(s *shown) { s.refused = true }, late},
		"its signature is bad":    {func(s *shown) { s.rest.Signature[0]++ }, late},
		"the leader's is bad":     {func(s *shown) { s.partial.Signers[0].Signature[0]++ }, late},
		"too few with it":         {func(s *shown) { s.partial.Signers = nil }, late},
		"it is counted twice":     {func(s *shown) { s.partial.Signers[0] = s.rest }, late},
		"another set":             {func(s *shown) { s.partial.Set++ }, late},
		"another position":        {func(s *shown) { s.reply.Results[0].Position-- }, late},
		"a refusal is not heeded": {func(s *shown) { s.reply.Results[0] = protocol.Result{Outcome: protocol.Refused} }, late},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFakes(t)
				f.roundTrip, f.near = 80*time.Millisecond, map[string]time.Duration{"n2": 2 * time.Millisecond}
				var s shown
				var asked bool
				f.onCall = func(call *fakeCall) bool {
					switch {
					case call.Kind == protocol.KindPreviews:
						asked = true
						call.reply(protocol.Raw(nil))
					case call.Kind == protocol.KindSignature && s.refused:
						call.fail(protocol.CodeUnavailable)
					case call.Kind == protocol.KindSignature:
						call.reply(protocol.Raw(s.rest.Signature[:]))
					}
					return false
				}
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					reply, certificate := f.save(q)
					s = shown{reply: *reply, partial: *certificate, rest: certificate.Signers[1]}
					s.reply.Results, s.partial.Signers = slices.Clone(reply.Results), slices.Clone(certificate.Signers[:1])
					if c.spoil(&s); asked {
						call.send(s.partial.Append(protocol.Begin(nil, protocol.KindPartial, 0)), s.reply.Append(protocol.Begin(nil, protocol.KindPreview, call.Call)))
					}
					time.AfterFunc(f.roundTrip, func() { f.change(func() { call.answer(reply, certificate) }) })
				}
				member := f.open("", client.Options{})
				time.Sleep(time.Second)
				for i := range 3 {
					saved, wait := save(t, member, record(i))
					if _, err := receipt.Verify(saved.Receipt(), f.Genesis.ID()); err != nil || wait != c.wait {
						t.Errorf("write %d took %v, and should take %v: %v", i, wait, c.wait, err)
					}
				}
				if count := f.requestCount(); count != 3 {
					t.Errorf("three writes took %d requests", count)
				}
			})
		})
	}
}

func TestNearLeaderIsAskedForNoPreviews(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindPreviews {
					t.Error("it was asked")
				}
				return false
			}
		})
		save(t, c, record(0))
	})
}

func TestHandshakeThatSatOutAPartitionIsNotTakenForDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.stall = time.Millisecond, 2*time.Second
		c := f.open("", client.Options{})
		time.Sleep(3 * time.Second)
		f.change(func() {
			f.stall = 0
			for _, conn := range f.conns {
				conn.lost = true
			}
		})
		if _, wait := save(t, c, record(0)); wait > 600*time.Millisecond {
			t.Errorf("a dead link cost %v", wait)
		}
	})
}

// distantLeader is 80 ms away, and n2 is near. n2 counts the calls for its signature, and answers none.
func distantLeader(t *testing.T) (f *fakes, asked func() int) {
	f = newFakes(t)
	f.roundTrip, f.near = 80*time.Millisecond, map[string]time.Duration{"n2": 2 * time.Millisecond}
	count := 0
	f.onCall = func(call *fakeCall) bool {
		if call.Kind == protocol.KindSignature {
			count++
		}
		return false
	}
	return f, func() (n int) {
		f.change(func() { n = count })
		return n
	}
}

func (c *fakeCall) preview(reply *protocol.WriteReply, whole entry.Certificate) [][]byte {
	whole.Signers = whole.Signers[:1]
	return [][]byte{whole.Append(protocol.Begin(nil, protocol.KindPartial, 0)), reply.Append(protocol.Begin(nil, protocol.KindPreview, c.Call))}
}

func TestFloodOfPreviewsIsNeitherKeptNorPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, asked := distantLeader(t)
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			reply, certificate := f.save(q)
			var frames [][]byte
			for other := *certificate; len(frames) < 200; other.Size++ {
				frames = append(frames, call.preview(reply, other)...)
			}
			call.send(frames...)
			time.AfterFunc(f.roundTrip, func() { f.change(func() { call.answer(reply, certificate) }) })
		}
		member := f.open("", client.Options{})
		time.Sleep(time.Second)
		if save(t, member, record(0)); asked() != 1 {
			t.Errorf("one write led to %d calls for a signature", asked())
		}
	})
}

func TestNeighbourThatSitsOnCallsIsAskedNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, asked := distantLeader(t)
		f.onWrite = func(call *fakeCall, q *entry.Request) {
			reply, certificate := f.save(q)
			call.send(call.preview(reply, *certificate)...)
			time.AfterFunc(f.roundTrip, func() { f.change(func() { call.answer(reply, certificate) }) })
		}
		member := f.open("", client.Options{})
		time.Sleep(time.Second)
		for i := range 300 {
			save(t, member, record(i))
		}
		if n := asked(); n == 0 || n > 256 {
			t.Errorf("it owes %d signatures, and the client holds the previews of each", n)
		}
	})
}
