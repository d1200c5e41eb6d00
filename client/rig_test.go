package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// rig is a few real nodes, of which one can be left behind while clients still reach it.
type rig struct {
	*localnet.Network
	t               *testing.T
	links           *proxy.Network
	leader, lagging string // at the start
}

func startRig(t *testing.T) *rig { return startRigOf(t, 3) }

func startRigOf(t *testing.T, nodes int) *rig {
	r := &rig{Network: localnettest.Create(t, localnet.Options{Nodes: nodes}), t: t, links: proxy.New(1)}
	t.Cleanup(r.links.Close)
	for _, name := range r.Nodes() {
		r.links.Place(name, r.Address(name))
		dial := map[string]string{}
		for _, other := range r.others(name) {
			dial[other] = must(r.links.Link(name, other))
		}
		r.check(nodedir.EditSettings(r.NodeDir(name), func(s *nodedir.Settings) { s.Dial = dial }))
	}
	r.check(r.Up(patiently(t)))
	r.leader = must(r.Leader(t.Context()))
	r.lagging = r.others(r.leader)[0]
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) others(node string) []string {
	return slices.DeleteFunc(r.Nodes(), func(name string) bool { return name == node })
}

// leaveBehind brings the lagging node up to date, and then cuts it off from the others.
func (r *rig) leaveBehind() (heal func()) {
	must(r.open("auditor1").Get(r.t.Context(), client.Read{Node: r.lagging}))
	var lifts []func()
	for _, other := range r.others(r.lagging) {
		lifts = append(lifts, r.links.Impose(r.lagging, other, proxy.Condition{Cut: true}), r.links.Impose(other, r.lagging, proxy.Condition{Cut: true}))
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

func (r *rig) profile(name string) *client.Profile { return must(client.LoadProfile(r.Profile(name))) }

// open returns a client with a session of its own.
func (r *rig) open(name string) *client.Client {
	return r.openAs(r.profile(name), client.Options{Ephemeral: true})
}

func (r *rig) openAs(profile *client.Profile, options client.Options) *client.Client {
	options.Timeout = time.Minute
	c := must(client.New(profile, r.Genesis, options))
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

// trusting returns a copy of a profile that takes one node's word, as that of a client which reaches no other would.
func trusting(profile *client.Profile, node string) *client.Profile {
	changed := *profile
	changed.Trust = []string{node}
	return &changed
}

func (r *rig) dial(node string, key sig.Signer) *transport.Conn {
	secured, _, err := transport.Dial(r.t.Context(), r.Address(node), transport.ClientProtocol, key)
	r.check(err)
	conn := transport.NewConn(secured, protocol.MaxReplySize)
	r.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (r *rig) pass(action governance.Action) {
	must(r.Pass(r.t.Context(), action))
}

func (r *rig) issue(carrier *client.Client, number, holder string) *client.Done {
	return must(carrier.IssueBill(r.t.Context(), client.NewBill{File: file(number), Number: number, Blank: true, Holder: trade.Party{Member: holder}}))
}

func file(text string) *document.Document { return must(document.Parse([]byte(text))) }

func call(kind protocol.Kind, number uint64, body protocol.Body) func([]byte) []byte {
	return func(b []byte) []byte { return body.Append(protocol.Begin(b, kind, number)) }
}

// only returns a dialer that reaches one node.
func only(reached string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != reached {
			return nil, errors.New("the firewall forbids it")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
}

// briefly is for a call that must not succeed, so a slow machine cannot fail it.
func briefly(t *testing.T) context.Context { return within(t, 600*time.Millisecond) }

func patiently(t *testing.T) context.Context { return within(t, time.Minute) }

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}
