package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/detour"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// cutFromLeader leaves both the leader and the lagging node their links to the third voter.
func (r *rig) cutFromLeader() {
	r.links.Impose(r.lagging, r.leader, proxy.Condition{Cut: true})
	r.links.Impose(r.leader, r.lagging, proxy.Condition{Cut: true})
}

// The fault suite's scenario "detours" holds this to the bound, under load.
func TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone(t *testing.T) {
	r := startRig(t)
	c := r.openAs(r.profile("bank1"), client.Options{Ephemeral: true, Dial: only(r.lagging)})
	must(c.Write(t.Context(), trade.AppendRecord("key", "before", nil, false)))
	r.cutFromLeader()
	if _, err := c.Write(within(t, 2*time.Second), trade.AppendRecord("key", "after", nil, false)); err != nil {
		t.Error(err)
	}
}

// The node never catches up, so it knows neither the client's key nor any row.
func TestAClientIsServedThroughANodeWithAnEmptyDisk(t *testing.T) {
	r := startRigOf(t, 4)
	profile := r.profile("bank1")
	profile.Dir, profile.WriterKey = "", sig.GenerateKey()
	number, _, err := r.open("bank1").AddWriterKey(t.Context(), profile.WriterKey)
	r.check(err)
	profile.WriterKeyNumber = number
	r.check(r.Kill(r.lagging))
	r.check(os.RemoveAll(r.DataDir(r.lagging)))
	r.cutFromLeader()
	r.check(r.Start(r.lagging))

	c := r.openAs(trusting(profile, r.lagging), client.Options{Dial: only(r.lagging)})
	must(c.Write(t.Context(), trade.PutRecord("key", 0, []byte("first"), false)))
	if _, err := c.Write(t.Context(), trade.PutRecord("key", 0, []byte("second"), false)); client.ResultOf(err) != client.Refused {
		t.Errorf("a conflict gives %v", err)
	}
	if got := must(c.Record(t.Context(), client.Read{}, "key")); string(got.Value) != "first" {
		t.Errorf("a read gives %+v", got)
	}
}

func TestOneUntrustedNodeCarriesItsClientToASecond(t *testing.T) {
	r := startRig(t)
	c := r.openAs(r.profile("insurer1"), client.Options{Ephemeral: true, Dial: only(r.lagging)})
	must(c.Write(t.Context(), trade.PutRecord("key", 0, []byte("first"), false)))
	if _, err := c.Write(t.Context(), trade.PutRecord("key", 0, []byte("second"), false)); client.ResultOf(err) != client.Refused {
		t.Errorf("a conflict gives %v", err)
	}
	must(c.Record(t.Context(), client.Read{}, "key"))
}

func TestADetourTakesOnlyAMemberAndOnlyToANode(t *testing.T) {
	r, ctx := startRig(t), patiently(t)
	member, third := r.profile("bank1").WriterKey, r.others(r.leader)[1]
	ask := func(protocol string, key sig.Signer, request []byte) (net.Conn, error) {
		conn, _, err := transport.Dial(ctx, r.Address(r.leader), protocol, key)
		r.check(err)
		return detour.Ask(ctx, conn, request)
	}
	refused := func(what string, key sig.Signer, target, want string) {
		if _, err := ask(transport.DetourProtocol, key, []byte(target)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", what, err)
		}
	}
	refused("a stranger", sig.GenerateKey(), third, "no member or auditor")
	refused("an address", member, r.Address(third), "not one of this node's peers")
	refused("the guide itself", member, r.leader, "not one of this node's peers")

	public := member.Public()
	if _, err := ask(transport.GuidedProtocol, member, public[:]); err == nil {
		t.Error("a member has passed for a guide")
	}
	raw := must(ask(transport.DetourProtocol, member, []byte(third)))
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if conn, _, err := transport.Secure(ctx, raw, transport.ClientProtocol, sig.GenerateKey()); err == nil {
		if _, _ = io.Copy(io.Discard, conn); ctx.Err() != nil {
			t.Error("a stranger has kept a member's detour")
		}
	}

	other := must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	go func() {
		for conn, err := other.Accept(); err == nil; conn, err = other.Accept() {
			_, _ = conn.Write([]byte("220 some other server\r\n"))
			_ = conn.Close()
		}
	}()
	r.links.Place(third, other.Addr().String())
	refused("another server at a node's address", member, third, "out of its reach")
	r.links.Place(third, r.Address(r.lagging))
	refused("another node at a node's address", member, third, "out of its reach")
}

// Otherwise whoever has stolen a key could keep its member's whole share of a guide for good.
func TestADetourEndsWhenItsKeyIsRevoked(t *testing.T) {
	r, ctx := startRig(t), patiently(t)
	member, key := r.open("bank1"), sig.GenerateKey()
	number, _, err := member.AddWriterKey(ctx, key)
	r.check(err)
	for _, node := range []string{r.leader, r.lagging} { // so that both know the key
		must(member.Get(ctx, client.Read{Node: node}))
	}
	outer, _, err := transport.Dial(ctx, r.Address(r.lagging), transport.DetourProtocol, key)
	r.check(err)
	conn, _, err := transport.Secure(ctx, must(detour.Ask(ctx, outer, []byte(r.leader))), transport.ClientProtocol, key)
	r.check(err)
	defer conn.Close()

	must(member.RevokeWriterKey(ctx, number))
	r.check(conn.SetDeadline(time.Now().Add(20 * time.Second)))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the detour is still open")
	}
}

func TestDetoursAreTakenOnlyWhileTheyAreNeeded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip = time.Millisecond
		c := f.open("", client.Options{Dial: f.dialOnly("n2")})
		entersAtOwn := func(i int) bool {
			if _, wait := save(t, c, record(i)); wait > 400*time.Millisecond {
				t.Errorf("write %d waited %v", i, wait)
			}
			f.change(func() {})
			return f.entered[len(f.entered)-1] == "n2"
		}
		entersAtOwn(0)
		f.change(func() { f.astray = map[string]bool{"n2": true} })
		time.Sleep(150 * time.Millisecond)
		f.change(func() { f.astray = nil })
		if time.Sleep(time.Second); f.detours.Load() > 0 {
			t.Error("a quick election has cost detours")
		}
		f.change(func() { f.astray = map[string]bool{"n2": true} })
		if time.Sleep(2 * f.roundTrip); entersAtOwn(1) {
			t.Error("a write has gone to a node that knows no leader")
		}
		f.change(func() { f.astray = nil })
		if time.Sleep(2 * f.roundTrip); !entersAtOwn(2) {
			t.Error("the writes have not come back")
		}
		time.Sleep(11 * time.Second)
		if open, asked := f.guide.Open(), f.detours.Load(); open != 0 || asked != 2 {
			t.Errorf("%d of %d detours are still open", open, asked)
		}
	})
}

func TestAnOutageCostsAGuideFourHandshakesASecond(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.dead["n1"], f.dead["n3"], f.astray = true, true, map[string]bool{"n2": true}
		c := f.open("", client.Options{Dial: f.dialOnly("n2")})
		if time.Sleep(10 * time.Second); f.detours.Load() > 42 {
			t.Errorf("it was asked for %d detours", f.detours.Load())
		}
		f.change(func() { clear(f.dead) })
		if _, wait := save(t, c, record(1)); wait > 300*time.Millisecond {
			t.Errorf("after the outage a write waited %v", wait)
		}
	})
}

func TestMoreDetoursAreOpenedForDeadTargetsButNotForASlowGuide(t *testing.T) {
	for name, test := range map[string]struct {
		stall  time.Duration
		paused map[string]bool
		most   int64
	}{
		"slow guide":   {stall: 400 * time.Millisecond, most: 2},
		"dead targets": {paused: map[string]bool{"n3": true, "n4": true, "n5": true, "n6": true}, most: 6},
	} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakesOf(t, 7)
			f.roundTrip = time.Millisecond
			c := f.open("", client.Options{Dial: f.dialOnly("n2")})
			save(t, c, record(0))
			f.change(func() { f.astray, f.stall, f.paused = map[string]bool{"n2": true}, test.stall, test.paused })
			time.Sleep(2 * f.roundTrip)
			_, wait := save(t, c, record(1))
			if time.Sleep(time.Second); wait > 1200*time.Millisecond || f.detours.Load() > test.most {
				t.Errorf("%s: a write waited %v, and cost %d detours", name, wait, f.detours.Load())
			}
		})
	}
}
