package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/detour"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// fakes are nodes that share one ledger in memory, and fail or lie as a test tells them. They run
// under testing/synctest, so waits are exact and take no real time.
type fakes struct {
	*governancetest.Consortium
	t         *testing.T
	roundTrip time.Duration
	near      map[string]time.Duration // the round trips of nodes that are nearer
	toLeader  map[string]time.Duration // the round trips of nodes that are far from the leader
	stall     time.Duration            // of each handshake
	skew      time.Duration            // of ledger time from the client's clock
	ahead     map[string]time.Duration // of the time that a node tells, from the truth
	member    string                   // whose clients it opens
	trusted   []string                 // by its clients: all, unless a test is of checked reads
	wrap      func(net.Conn) net.Conn  // the client's end of each connection, if set

	guide   *detour.Guide // of all nodes
	detours atomic.Int64  // that have been asked for

	mu         sync.Mutex
	follows    bool       // they take After, whose rule onWrite must then keep
	ledgerTime entry.Time // that their pulses give as settled; with 0 they take no extras
	term       uint64
	leader     string
	astray     map[string]bool             // they know no leader
	outlooks   map[string]protocol.Outlook // of those that have their own; without the directory
	queueEnd   *time.Time                  // when the leader will have saved all that it has; nil for nodes that give no credit
	entered    []string                    // the node that each request came to
	dead       map[string]bool             // they refuse connections
	paused     map[string]bool             // they say nothing
	serving    int                         // connections that are open
	conns      []*fakeConn
	directory  *governance.Directory
	set        entry.NodeSet
	links      []entry.Link
	entries    [][]byte
	tree       merkle.Tree
	saved      map[string]uint64 // by member and body
	requests   []*entry.Request
	// onWrite replaces the honest answer to a write, and onCall that to any other call if it returns true.
	seal    *entry.Seal // for the next entry
	onWrite func(*fakeCall, *entry.Request)
	onCall  func(*fakeCall) bool
}

type fakeConn struct {
	*transport.Conn
	raw     net.Conn // under Conn
	node    string
	lost    bool // a black hole
	watches []*fakeCall
}

type fakeCall struct {
	protocol.Frame
	*fakeConn
	fakes *fakes
	known protocol.Outlook
	after protocol.RequestIDs
}

func newFakes(t *testing.T) *fakes { return newFakesOf(t, 3) }

func newFakesOf(t *testing.T, nodes int) *fakes {
	return newFakesFor(t, governancetest.New(1, 12, nodes))
}

// newFakesAt founds the ledger under a version of the rules.
func newFakesAt(t *testing.T, version int) *fakes {
	return newFakesFor(t, governancetest.NewWith(1, 12, 3, func(c *governance.Charter) { c.ApplyVersion = version }))
}

func newFakesFor(t *testing.T, people *governancetest.Consortium) *fakes {
	f := &fakes{
		Consortium: people, t: t, term: 1, leader: "n1", member: "bank1", trusted: []string{"n1", "n2", "n3", "n4", "n5", "n6"},
		dead: map[string]bool{}, paused: map[string]bool{}, saved: map[string]uint64{}, guide: &detour.Guide{Limit: detour.MaxOpen},
	}
	f.directory, f.set = f.Genesis.Roster().Directory(), f.Genesis.FirstSet()
	f.append(f.Genesis.Entry())
	f.appendRoot()
	return f
}

func (f *fakes) profile(dir string) *client.Profile {
	return &client.Profile{Dir: dir, Name: f.member, WriterKey: f.Member(f.member).Writer, WriterKeyNumber: governance.FirstWriterKey, Trust: f.trusted}
}

func (f *fakes) open(dir string, options client.Options) *client.Client {
	if options.Dial == nil {
		options.Dial = f.dial
	}
	c, err := client.New(f.profile(dir), f.Genesis, options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() {
		_ = c.Close()
		time.Sleep(time.Minute) // lets delayed frames run out
	})
	return c
}

// change edits the network, and tells the watchers whom it concerns.
func (f *fakes) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
	for _, c := range f.conns {
		if f.dead[c.node] {
			_ = c.Close()
		}
		for _, call := range slices.Clone(c.watches) {
			if call.known != f.outlook(c.node) {
				call.pulse()
			}
		}
	}
}

func (f *fakes) elect(name string) { f.change(func() { f.term, f.leader = f.term+1, name }) }

func (f *fakes) outlook(node string) protocol.Outlook {
	if own, ok := f.outlooks[node]; ok {
		own.Directory = f.directory.Hash()
		return own
	}
	if f.astray[node] {
		return protocol.Outlook{Term: f.term, Directory: f.directory.Hash()}
	}
	return protocol.Outlook{Term: f.term, Leader: f.leader, Directory: f.directory.Hash()}
}

func (f *fakes) now() entry.Time { return entry.TimeOf(time.Now().Add(f.skew)) }

func (f *fakes) requestCount() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.requests)
}

func (f *fakes) tripTo(node string) time.Duration { return cmp.Or(f.near[node], f.roundTrip) }

func (f *fakes) dial(ctx context.Context, _, address string) (net.Conn, error) {
	f.mu.Lock()
	i := slices.IndexFunc(f.directory.Nodes, func(p governance.Peer) bool { return p.Address == address && !f.dead[p.Name] })
	if i < 0 {
		f.mu.Unlock()
		return nil, errors.New("connection refused")
	}
	node := f.Node(f.directory.Nodes[i].Name)
	delay := 2*f.tripTo(node.Name) + f.stall
	if f.paused[node.Name] {
		delay = time.Hour
	}
	f.mu.Unlock()
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go f.serve(node.Name, tls.Server(far, transport.ServerConfig(node.TLSKey)))
	if f.wrap != nil {
		return f.wrap(near), nil
	}
	return near, nil
}

func (f *fakes) dialOnly(reached string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != reached {
			return nil, errors.New("the firewall forbids it")
		}
		return f.dial(ctx, node, address)
	}
}

func (f *fakes) serve(node string, secured *tls.Conn) {
	if secured.Handshake() == nil && secured.ConnectionState().NegotiatedProtocol == transport.DetourProtocol {
		defer secured.NetConn().Close()
		f.guide.Serve(context.Background(), secured, "", func(ctx context.Context, target string) (net.Conn, error) {
			f.detours.Add(1)
			peer, _ := f.Genesis.Roster().Directory().Node(target)
			return f.dial(ctx, target, peer.Address)
		})
		return
	}
	c := &fakeConn{Conn: transport.NewConn(secured, protocol.MaxCallSize), raw: secured, node: node}
	defer c.Close()
	f.change(func() { f.conns, f.serving = append(f.conns, c), f.serving+1 })
	defer f.change(func() { f.serving-- })
	for {
		data, err := c.ReadFrame()
		if err != nil {
			return
		}
		f.mu.Lock()
		if !c.lost && !f.paused[node] {
			f.handle(&fakeCall{Frame: must(protocol.ParseFrame(data)), fakeConn: c, fakes: f})
		}
		f.mu.Unlock()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (f *fakes) handle(call *fakeCall) {
	if f.onCall != nil && f.onCall(call) {
		return
	}
	switch size := f.tree.Size(); call.Kind {
	case protocol.KindWatch:
		watch := must(protocol.ParseWatch(call.Body))
		if call.known, call.watches = watch.Known, append(call.watches, call); watch.Wait == 0 || watch.Known != f.outlook(call.node) {
			call.pulse()
		} else {
			time.AfterFunc(watch.Wait, func() { f.change(call.pulse) })
		}
	case protocol.KindAfter:
		if !f.follows {
			call.send(protocol.UnknownCall(call.Kind).Append(protocol.Begin(nil, protocol.KindFailure, call.Call)))
			return
		}
		after := must(protocol.ParseAfter(call.Body))
		call.Body, call.after = after.Request, after.Earlier
		fallthrough
	case protocol.KindWrite, protocol.KindOldWrite:
		request := must(entry.ParseRequest(call.Body))
		f.requests, f.entered = append(f.requests, request), append(f.entered, call.node)
		if f.onWrite != nil {
			f.onWrite(call, request)
		} else {
			call.answer(f.save(request))
		}
	case protocol.KindClearance:
		if f.queueEnd == nil {
			call.fail(protocol.CodeInvalid)
		} else { // a node passes writes on until the leader has 50 ms of work
			time.AfterFunc(max(0, time.Until(*f.queueEnd))-50*time.Millisecond, func() { f.change(func() { call.reply(protocol.Raw(nil)) }) })
		}
	case protocol.KindHello, protocol.KindDate:
		call.reply(protocol.Raw(nil))
	case protocol.KindAbridge, protocol.KindReview:
		call.fail(protocol.CodeInvalid)
	case protocol.KindGet:
		call.reply(&protocol.GetReply{Size: size, Values: slices.Repeat([][]byte{[]byte(call.node)}, len(must(protocol.ParseGet(call.Body)).Keys))})
	case protocol.KindEvents:
		call.reply(f.page(call))
	case protocol.KindReceipt:
		call.reply(protocol.JSON(f.prove(must(protocol.ParseJSON[protocol.Receipt](call.Body)).Position)))
	case protocol.KindDirectory:
		call.reply(protocol.JSON(protocol.DirectoryReply{Links: f.links, Directory: f.directory.Encode(), Root: f.prove(size - 1)}))
	case protocol.KindStatus:
		call.reply(protocol.JSON(protocol.Status{Name: call.node, Term: f.term, Leader: f.leader, Commit: size, Supports: governance.MaxApplyVersion}))
	}
}

func (c *fakeCall) pulse() {
	if i := slices.Index(c.watches, c); i >= 0 {
		c.watches = slices.Delete(c.watches, i, i+1)
		c.reply(&protocol.Pulse{Outlook: c.fakes.outlook(c.node), Time: c.fakes.now().Add(c.fakes.ahead[c.node]), Settled: c.fakes.ledgerTime,
			Trip: c.fakes.toLeader[c.node]})
	}
}

// send delivers frames, in order, a round trip from now.
func (c *fakeCall) send(frames ...[]byte) {
	if c.lost || c.fakes.paused[c.node] {
		return
	}
	delay := c.fakes.tripTo(c.node)
	go func() {
		time.Sleep(delay)
		c.fakes.mu.Lock()
		defer c.fakes.mu.Unlock()
		for _, frame := range frames {
			c.Send(protocol.Raw(frame).Append)
		}
	}()
}

func (c *fakeCall) frame(body protocol.Body) []byte {
	return body.Append(protocol.Begin(nil, protocol.KindReply, c.Call))
}

func (c *fakeCall) reply(body protocol.Body) { c.send(c.frame(body)) }

func (c *fakeCall) fail(code protocol.Code) {
	c.send(protocol.Failf(code, "it says %v", code).Append(protocol.Begin(nil, protocol.KindFailure, c.Call)))
}

func (c *fakeCall) answer(reply *protocol.WriteReply, certificate *entry.Certificate) {
	c.send(certificate.Append(protocol.Begin(nil, protocol.KindCertificate, 0)), c.frame(reply))
}

func (c *fakeCall) deny(outcome protocol.Outcome, rule string) {
	f := c.fakes
	c.answer(&protocol.WriteReply{Size: f.tree.Size(), Time: f.now(), Results: []protocol.Result{{Outcome: outcome, Rule: rule, Reason: rule}}}, f.certify(f.set))
}

func (f *fakes) append(e []byte) uint64 {
	f.entries = append(f.entries, e)
	f.tree.Append(merkle.LeafHash(e))
	return f.tree.Size() - 1
}

func (f *fakes) appendRoot() {
	f.append((&entry.Root{Term: f.term, Leader: "n1", Time: f.now(), Directory: f.directory.Hash()}).Entry())
}

func (f *fakes) certify(sets ...entry.NodeSet) *entry.Certificate {
	var signers []string
	for _, set := range sets {
		for _, voter := range set.Voters[:set.Majority()] {
			signers = append(signers, voter.Name)
		}
	}
	return f.Certify(entry.Checkpoint{Size: f.tree.Size(), Root: f.tree.Root(), Set: sets[0].Number, Joint: len(sets) > 1}, signers...)
}

func (f *fakes) path(position uint64) []merkle.Hash {
	return must(merkle.ProveInclusion(&f.tree, position, f.tree.Size()))
}

func (f *fakes) prove(position uint64) protocol.Inclusion {
	return protocol.Inclusion{Position: position, Entry: f.entries[position], Path: f.path(position), Certificate: f.certify(f.set)}
}

func (f *fakes) page(call *fakeCall) *protocol.EventsReply {
	asked := must(protocol.ParseEvents(call.Body))
	end := min(f.tree.Size(), asked.From+uint64(asked.Limit))
	return &protocol.EventsReply{Keys: make([]uint32, end-asked.From), EntriesReply: protocol.EntriesReply{
		Next: end, Entries: slices.Clone(f.entries[asked.From:end]), Certificate: f.certify(f.set),
		Proof: must(merkle.ProveRange(&f.tree, asked.From, end, f.tree.Size())),
	}}
}

// save is what an honest leader does with a request.
func (f *fakes) save(request *entry.Request) (*protocol.WriteReply, *entry.Certificate) {
	message := request.AppendMessage(nil, f.Genesis.ID())
	if !sig.Verify(f.Member(request.Member).Writer.Public(), message, request.Signature) {
		f.t.Error("a request is wrongly signed")
	}
	reply, first := &protocol.WriteReply{Time: f.now(), Results: make([]protocol.Result, len(request.Bodies))}, f.tree.Size()
	for i, body := range request.Bodies {
		result, key := &reply.Results[i], fmt.Sprintf("%s/%s", request.Member, body)
		position, duplicate := f.saved[key]
		switch {
		case duplicate:
			result.Outcome = protocol.Duplicate
		case f.now() > request.Expiry:
			result.Outcome, result.Rule = protocol.Refused, "expired"
			continue
		default:
			header := entry.Header{Time: f.now(), Member: request.Member}
			if f.seal != nil {
				header.Sealed, header.Seal, f.seal = true, *f.seal, nil
			}
			position = f.append(append(header.Append(nil), body...))
			f.saved[key] = position
		}
		result.Position, result.Header = position, f.entries[position][:len(f.entries[position])-len(body)]
	}
	end := f.tree.Size()
	f.appendRoot()
	if reply.Size = f.tree.Size(); end > first {
		reply.Proof = must(merkle.ProveRange(&f.tree, first, end, reply.Size))
	}
	for i := range reply.Results {
		if result := &reply.Results[i]; result.Outcome == protocol.Duplicate {
			result.Path = f.path(result.Position)
		}
	}
	return reply, f.certify(f.set)
}

// replaceNodes hands the ledger over to three new nodes, each at the address that it is given.
func (f *fakes) replaceNodes(addresses ...string) {
	directory := &governance.Directory{Nodes: slices.Clone(f.directory.Nodes)}
	for i := range directory.Nodes {
		directory.Nodes[i].Role = governance.Retired
	}
	next := entry.NodeSet{Number: f.set.Number + 1}
	for i, address := range addresses {
		n := f.NewNode(fmt.Sprintf("n%d", len(directory.Nodes)+1), f.Members[i].Name)
		next.Voters = append(next.Voters, entry.Voter{Name: n.Name, Owner: n.Owner, Key: n.Key.Public()})
		directory.Nodes = append(directory.Nodes, governance.Peer{Name: n.Name, Address: address, TLSKey: n.TLSKey.Public(), Role: governance.Voter})
	}
	position := f.append(entry.Transition(next))
	f.appendRoot()
	f.links = append(f.links, entry.Link{Position: position, Set: next, Path: f.path(position), Certificate: f.certify(f.set, next)})
	f.set, f.directory, f.term, f.leader = next, directory, f.term+1, next.Voters[0].Name
	f.appendRoot()
}
