package client_test

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/trade"
)

// device is a signer that makes one signature at a time.
type device struct {
	crypto.Signer
	turn           chan struct{}
	takes, asked   atomic.Int64
	pulled, faulty atomic.Bool
}

var errPulled = errors.New("the device is not there")

func (d *device) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	pulled := d.pulled.Load()
	d.asked.Add(1)
	d.turn <- struct{}{}
	time.Sleep(time.Duration(d.takes.Load()))
	if <-d.turn; pulled {
		return nil, errPulled
	} else if d.faulty.Load() {
		message = nil
	}
	return d.Signer.Sign(random, message, options)
}

func withDevice(t *testing.T, story func(t *testing.T, f *fakes, c *client.Client, d *device)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.follows = true
		d := &device{Signer: f.Member(f.member).Writer.Std(), turn: make(chan struct{}, 1)}
		c := f.open("", client.Options{WriterKey: d})
		save(t, c, record(-1))
		synctest.Wait() // for the first handshakes, which need the key too
		story(t, f, c, d)
	})
}

func wantCannotSign(t *testing.T, err error, result client.Result, reason string) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Result != result || e.Rule != client.RuleCannotSign || !strings.Contains(e.Reason, reason) {
		t.Errorf("got %#v, want %v, as the key cannot sign: %s", err, result, reason)
	}
}

func TestASlowSignerGetsLargerRequests(t *testing.T) {
	withDevice(t, func(t *testing.T, _ *fakes, c *client.Client, d *device) {
		const takes = 5 * time.Millisecond
		d.takes.Store(int64(takes))
		var callers sync.WaitGroup
		for i := range 2500 {
			time.Sleep(time.Second / 25000)
			callers.Go(func() {
				began := time.Now()
				if _, err := c.Write(t.Context(), record(i)); err != nil || time.Since(began) > 4*takes {
					t.Errorf("write %d took %v: %v", i, time.Since(began), err)
				}
			})
		}
		callers.Wait()
	})
}

func TestAKeyThatCannotSignIsNamedAndSendsNothing(t *testing.T) {
	withDevice(t, func(t *testing.T, f *fakes, c *client.Client, d *device) {
		d.faulty.Store(true)
		_, err := c.Write(t.Context(), record(0))
		wantCannotSign(t, err, client.NotNow, "does not match")
		d.faulty.Store(false)

		d.pulled.Store(true)
		_, err = c.Write(t.Context(), record(0))
		if wantCannotSign(t, err, client.NotNow, "not there"); !errors.Is(err, errPulled) || c.CanWrite(t.Context()) || len(f.requests) != 1 {
			t.Errorf("the nodes have got %d requests, or the client seems well: %v", len(f.requests), err)
		}
		_, err = client.New(f.profile(""), f.Genesis, client.Options{WriterKey: d, Dial: f.dial})
		wantCannotSign(t, err, client.NotNow, "not there")

		f.change(func() { f.dead = map[string]bool{"n1": true, "n2": true, "n3": true} })
		f.change(func() { clear(f.dead) })
		time.Sleep(time.Second)
		_, err = c.Roster(t.Context(), client.Read{})
		wantCannotSign(t, err, client.NotNow, "not there") // for TLS

		d.pulled.Store(false)
		save(t, c, record(0))
	})
}

func TestARequestIsNotSentBehindOneThatHasNoSignature(t *testing.T) {
	withDevice(t, func(t *testing.T, f *fakes, c *client.Client, d *device) {
		d.takes.Store(int64(10 * time.Millisecond))
		var callers sync.WaitGroup
		for version := range uint64(2) {
			d.pulled.Store(version == 0)
			callers.Go(func() {
				_, err := c.Write(t.Context(), trade.PutRecord("key", version, []byte("value"), false))
				wantCannotSign(t, err, client.NotNow, "not there")
			})
			time.Sleep(time.Millisecond)
		}
		if callers.Wait(); len(f.requests) != 1 {
			t.Errorf("the nodes have got %d requests", len(f.requests))
		}
	})
}

func TestAHungSignerHoldsNoCallerPastItsDeadline(t *testing.T) {
	withDevice(t, func(t *testing.T, _ *fakes, c *client.Client, d *device) {
		d.takes.Store(int64(3 * time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		_, err := c.Write(ctx, record(0))
		if wantCannotSign(t, err, client.Unknown, "has not answered"); time.Since(began) != time.Second {
			t.Errorf("the call took %v", time.Since(began))
		}
	})
}

func TestAFirstWriteWaitsForFewSignatures(t *testing.T) {
	for _, takes := range []time.Duration{114 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakesOf(t, 12)
			d := &device{Signer: f.Member(f.member).Writer.Std(), turn: make(chan struct{}, 1)}
			d.takes.Store(int64(takes))
			c := f.open("", client.Options{WriterKey: d})
			if save(t, c, record(0)); d.asked.Load() > 8 {
				t.Errorf("at %v each, it has asked for %d signatures", takes, d.asked.Load())
			}
			time.Sleep(30 * time.Second)
			for _, node := range c.KnownDirectory().Nodes {
				must(c.NodeStatus(briefly(t), node.Name))
			}
		})
	}
}

func TestStatusBlamesNoVoterForASlowKey(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakesOf(t, 12)
		d := &device{Signer: f.Member(f.member).Writer.Std(), turn: make(chan struct{}, 1)}
		d.takes.Store(int64(900 * time.Millisecond))
		_, err := f.open("", client.Options{WriterKey: d}).Status(t.Context())
		wantCannotSign(t, err, client.NotNow, "has not answered in time")
		time.Sleep(time.Minute) // for the last signatures
	})
}

func TestTradeDoesNotWaitForTheGovernanceKey(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.follows = true
		d := &device{Signer: f.Member(f.member).Writer.Std(), turn: make(chan struct{}, 1)}
		d.takes.Store(int64(10 * time.Second))
		d.pulled.Store(true)
		c := f.open("", client.Options{GovernanceKey: d, Timeout: time.Minute})
		save(t, c, record(-1))
		var callers sync.WaitGroup
		for i := range 40 {
			callers.Go(func() {
				_, err := c.Write(t.Context(), governance.ChangeControls(fmt.Sprint("ref", i), governance.ControlChange{}))
				wantCannotSign(t, err, client.NotNow, "not there")
			})
			time.Sleep(300 * time.Millisecond)
			began := time.Now()
			if save(t, c, record(i)); time.Since(began) > 10*time.Millisecond {
				t.Errorf("write %d took %v", i, time.Since(began))
			}
		}
		callers.Wait()
	})
}

func TestOnlyEd25519SignersAreTaken(t *testing.T) {
	f := newFakes(t)
	_, err := client.New(f.profile(""), f.Genesis, client.Options{WriterKey: must(ecdsa.GenerateKey(elliptic.P256(), nil)), Dial: f.dial})
	if err == nil || !strings.Contains(err.Error(), "only Ed25519") {
		t.Error(err)
	}
}
