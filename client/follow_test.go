package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func TestAWriteOnABusyKeyTakesOneRoundTrip(t *testing.T) {
	abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.follows = true
			var last protocol.RequestIDs
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if !slices.Equal(call.after, last) {
					t.Errorf("request %d does not follow the one before", len(f.requests))
				}
				last = protocol.RequestIDs{protocol.IDOf(&q.Signature, last)}
				reply, certificate := f.save(q)
				time.AfterFunc(farTrip, func() { f.change(func() { call.answer(reply, certificate) }) })
			}
		})
		var all sync.WaitGroup
		for i := range 100 {
			all.Go(func() {
				if _, wait := save(t, c, numbered("key", i)); wait > farTrip+5*time.Millisecond {
					t.Errorf("write %d waited %v", i, wait)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		all.Wait()
	})
}

func TestRealNodesSaveARequestOnlyBehindThoseThatItFollows(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	profile, live := r.profile("shipper1"), entry.TimeOf(time.Now().Add(protocol.RequestLifetime))
	for _, node := range []string{r.leader, r.lagging} {
		must(r.open("shipper1").Get(t.Context(), client.Read{Node: node}))
		conn := r.dial(node, profile.WriterKey)
		sign := func(expiry entry.Time, writes ...entry.Write) *entry.Request {
			q := &entry.Request{Member: profile.Name, Key: profile.WriterKeyNumber, Expiry: expiry}
			for _, w := range writes {
				q.Bodies = append(q.Bodies, w.Body())
			}
			q.Sign(r.Genesis.ID(), profile.WriterKey.(*sig.PrivateKey))
			return q
		}
		ask := func(kind protocol.Kind, body protocol.Body) (frame protocol.Frame) {
			for conn.Send(call(kind, 1, body)); frame.Call == 0; {
				frame = must(protocol.ParseFrame(must(conn.ReadFrame())))
			}
			return frame
		}
		put := func(key, value string) entry.Write { return trade.PutRecord(node+key, 0, []byte(value), false) }
		forged := sign(live, put("forged", ""))
		forged.Signature[40]++
		for name, test := range map[string]struct {
			earlier       *entry.Request
			unsent, saved bool
		}{
			"saved":          {earlier: sign(live, put("a", "")), saved: true},
			"has a conflict": {earlier: sign(live, put("b", "1"), put("b", "2")), saved: true},
			"has a not now":  {earlier: sign(live, put("c", ""), trade.PutRecord("early", 5, nil, false))},
			"expired":        {earlier: sign(live.Add(-time.Hour), put("d", ""))},
			"wrongly signed": {earlier: forged},
			"lost":           {earlier: sign(live, put("e", "")), unsent: true},
		} {
			if !test.unsent {
				ask(protocol.KindWrite, test.earlier)
			}
			after := &protocol.After{Earlier: protocol.RequestIDs{protocol.IDOf(&test.earlier.Signature, nil)}, Kind: protocol.KindWrite}
			after.Request = sign(live, put(fmt.Sprintf("%x", name), "")).Append(nil)
			result := must(protocol.ParseWriteReply(ask(protocol.KindAfter, after).Body)).Results[0]
			if test.saved && result.Outcome != protocol.Saved || !test.saved && result.Rule != protocol.RuleCutShort {
				t.Errorf("at %s, behind a request that is %q, the result is %+v", node, name, result)
			}
		}
	}
	// Here the leader's workers race with thousands of requests on a few keys.
	c, positions := r.openAs(profile, client.Options{Ephemeral: true, MaxBatch: 1}), make([]uint64, 3000)
	var all sync.WaitGroup
	for i := range positions {
		all.Add(1)
		c.Submit(t.Context(), []entry.Write{numbered(fmt.Sprint("busy", i%3), i)}, func(_ int, saved *client.Saved, err error) {
			defer all.Done()
			positions[i] = must(saved, err).Position
		})
	}
	all.Wait()
	for i := 3; i < len(positions); i++ {
		if positions[i] < positions[i-3] {
			t.Fatalf("write %d has passed the one before it on its key", i)
		}
	}
}
