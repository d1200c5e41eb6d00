package safety

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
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

// quiet is for how long a test waits to see that something does not happen. An election takes a fraction of it.
const quiet = 2 * time.Second

var linearizable client.Read

// rig is a network of three nodes unless a test asks for more, whose links to each other can fail.
type rig struct {
	*localnet.Network
	t     *testing.T
	links *proxy.Network
}

// newRig starts no node.
func newRig(t *testing.T, options localnet.Options) *rig {
	options.Nodes = cmp.Or(options.Nodes, 3)
	r := &rig{Network: localnettest.Create(t, options), t: t, links: proxy.New(1)}
	t.Cleanup(r.links.Close)
	for _, name := range r.Nodes() {
		r.links.Place(name, r.Address(name))
		dial := map[string]string{}
		for _, other := range r.others(name) {
			address, err := r.links.Link(name, other)
			r.check(err)
			dial[other] = address
		}
		r.check(nodedir.EditSettings(r.NodeDir(name), func(s *nodedir.Settings) { s.Dial = dial }))
	}
	return r
}

func startRig(t *testing.T) *rig {
	r := newRig(t, localnet.Options{})
	r.check(r.Up(r.within(time.Minute)))
	return r
}

func (r *rig) check(errs ...error) {
	r.t.Helper()
	if err := errors.Join(errs...); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), limit)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *rig) others(name string) []string {
	return slices.DeleteFunc(r.Nodes(), func(other string) bool { return other == name })
}

func (r *rig) leader() string {
	r.t.Helper()
	leader, err := r.Leader(r.within(time.Minute))
	r.check(err)
	return leader
}

// client returns a client with a new session, which reaches only the given nodes, or all if none is given. It trusts
// those, so that no second node covers for a wrong answer of theirs.
func (r *rig) client(member string, nodes ...string) *client.Client {
	r.t.Helper()
	profile, err := client.LoadProfile(r.Profile(member))
	r.check(err)
	if profile.Trust = nodes; len(nodes) == 0 {
		profile.Trust = r.Nodes()
	}
	c, err := client.New(profile, r.Genesis, client.Options{Ephemeral: true, NoDetours: true, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		if len(nodes) > 0 && !slices.ContainsFunc(nodes, func(name string) bool { return r.Address(name) == address }) {
			return nil, errors.New("the test keeps this client from that node")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	r.check(err)
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

// put writes a record that only this member may write again.
func put(ctx context.Context, c *client.Client, key, value string) error {
	_, err := c.Write(ctx, trade.AppendRecord(key, key+value, []byte(value), false))
	return err
}

func (r *rig) save(c *client.Client, key, value string) {
	r.t.Helper()
	r.check(put(r.within(time.Minute), c, key, value))
}

// expectSaved reads a record with a new session.
func (r *rig) expectSaved(key, value string) {
	r.t.Helper()
	record, err := r.client("bank2").Record(r.within(time.Minute), linearizable, key)
	if err != nil || string(record.Value) != value {
		r.t.Fatalf("record %s was saved as %q, and reads as %+v (%v)", key, value, record, err)
	}
}

// cut stops all traffic between two nodes, and leaves their connections open.
func (r *rig) cut(a, b string) (heal func()) {
	there, back := r.links.Impose(a, b, proxy.Condition{Cut: true}), r.links.Impose(b, a, proxy.Condition{Cut: true})
	return func() { there(); back() }
}

func (r *rig) awaitCause(node, code string) {
	r.t.Helper()
	_, err := r.Await(r.within(time.Minute), func(status *client.Status) bool {
		for _, n := range status.Nodes {
			for _, cause := range n.Causes {
				if n.Name == node && string(cause.Code) == code {
					return true
				}
			}
		}
		return false
	})
	if err != nil {
		r.t.Fatalf("%s never reports %s: %v", node, code, err)
	}
}

// replaceFolder puts a copy of one folder in the place of another.
func (r *rig) replaceFolder(to, from string) {
	r.t.Helper()
	r.check(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
}

// sendOnce sends one write to one node, which the SDK would give up on. It yields the rule that the reply
// names, or "" if the node gives no verdict.
func (r *rig) sendOnce(member, node string, write entry.Write) <-chan string {
	key := r.client(member).Profile().WriterKey.(*sig.PrivateKey)
	request := &entry.Request{
		Member: member, Key: governance.FirstWriterKey, Expiry: entry.TimeOf(time.Now().Add(time.Minute)), Bodies: [][]byte{write.Append(nil)},
	}
	request.Sign(r.Genesis.ID(), key)
	secured, _, err := transport.Dial(r.within(time.Minute), r.Address(node), transport.ClientProtocol, key)
	r.check(err)
	conn, rule := transport.NewConn(secured, protocol.MaxReplySize), make(chan string, 1)
	r.t.Cleanup(func() { _ = conn.Close() })
	conn.Send(func(b []byte) []byte { return request.Append(protocol.Begin(b, protocol.KindWrite, 1)) })
	go func() {
		defer close(rule)
		for data, err := conn.ReadFrame(); err == nil; data, err = conn.ReadFrame() {
			if frame, _ := protocol.ParseFrame(data); frame.Call == 1 {
				if reply, err := protocol.ParseWriteReply(frame.Body); err == nil && frame.Kind == protocol.KindReply {
					rule <- reply.Results[0].Rule
				}
				return
			}
		}
	}()
	return rule
}
