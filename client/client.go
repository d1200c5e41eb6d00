// Package client is the Go SDK. It signs and batches writes, picks a near node, resends across
// failures, verifies every receipt before it reports a write saved, and keeps a session.
//
//	c, err := client.Open("net/members/bank1", client.Options{})
//	...
//	saved, err := c.Write(ctx, write)
//
// A Client is safe for concurrent use, and a program should share one for each profile.
package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/dial"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/sig"
)

// DefaultBatch makes a signature's cost negligible. A larger request gains nothing, and every node
// applies it as one unit, while other members' writes wait.
const DefaultBatch = 200

// Options tune a Client. The zero value suits most programs.
type Options struct {
	// Connections is how many connections to spread calls over at one node. The default is 1. Writes to a
	// distant node get more, as their rate needs them.
	Connections int
	// MaxBatch is the most writes under one signature; 1 signs each alone. The default is DefaultBatch.
	// Writes that have to wait for an earlier one on their document or key share a signature all the same.
	MaxBatch int
	// Node names the node that answers reads which name none. It has no say in where writes go.
	Node string
	// Timeout bounds a call whose context has no deadline. The default is 10 s. A read goes on past it while
	// a large answer is still arriving.
	Timeout time.Duration
	// Clock is the time that the client signs and tells the nodes. The default is time.Now. One that returns the zero
	// time leaves the client's deadlines to the voters' clocks alone.
	Clock func() time.Time
	// Ephemeral starts a new session, and writes nothing to the profile.
	Ephemeral bool
	// NoSession takes answers that are older than earlier ones. It is for a monitor, to which a node that
	// has gone back is evidence, and no reason to ask another.
	NoSession bool
	// NoDetours keeps the client to the nodes that it can dial itself. Otherwise, while none of those can serve it, they
	// carry its connections to the others. It is for a program that watches or tests particular nodes.
	NoDetours bool
	// Governing connects under the governance key, for when the writer key is revoked or lost.
	Governing bool
	// WithoutGovernanceKey keeps Open from reading that key's file, for a program that only writes.
	WithoutGovernanceKey bool
	// WriterKey and GovernanceKey sign in place of the profile's keys, whose files are then not read. Each must be an Ed25519
	// key that is safe for concurrent use, and that gives up by itself if its device hangs. The writer key signs for TLS too.
	WriterKey, GovernanceKey crypto.Signer
	// Signed is called after each attempt to sign a request, or to test the key, with a key that is outside the process.
	// key is that key's number, and err is nil if it has signed. It may run on any goroutine, and must not block.
	Signed func(key uint32, err error)
	// NewKeys is where AddProfile and a rotation make their key. The default is where the profile's writer key is.
	NewKeys *KeyPlace
	// Offline says that the governance key is on another machine. A call that needs it then gives the first receipt if its write
	// has been saved, and otherwise an error that holds an *Unsigned, whose draft goes to that machine and then to SubmitDraft.
	Offline bool
	// ShareWith is another client of the same ledger in this process. A certificate that one of them
	// has checked is not checked again by the other.
	ShareWith *Client
	// Order is what receipt.Order.Verify has given. A profile that has no folder needs it once the ledger has been recovered.
	Order *receipt.Trust
	// Recovered is called when the open client has taken up a recovery order that was installed in its profile.
	Recovered func(Recovery)
	// Seeds open sealed documents, besides those in the profile's file. They are for a program that keeps its secrets elsewhere.
	Seeds *sealing.Seeds
	// Dial replaces the TCP dialer, which follows HTTPS_PROXY and NO_PROXY. node is empty for a seed address.
	Dial func(ctx context.Context, node, address string) (net.Conn, error)
}

// Dial is the default of Options.Dial. It connects to a node, through the proxy that HTTPS_PROXY and NO_PROXY name
// for it, if any. The proxy only carries bytes: the node's key is checked from end to end, as ever.
func Dial(ctx context.Context, _, address string) (net.Conn, error) { return dial.Node(ctx, address) }

// tick is the grain of every timeout that the client keeps for itself.
const tick = budget.ClientTick

// Client is one member's or auditor's session with a ledger.
type Client struct {
	*common
	errand errand // zero in the Client that New returns
}

// common is what a Client shares with those that it derives for its errands.
type common struct {
	profile    *Profile
	genesis    *governance.Genesis
	options    Options
	credential sig.Signer
	stranded   error // why the writer key is not the credential: see replaceLostCredential
	order      atomic.Pointer[receipt.Trust]
	opened     time.Time

	keyring      atomic.Pointer[sealing.Keyring] // nil if there are no seeds
	sealing      atomic.Pointer[sealerMemory]
	loadingSeeds sync.Mutex
	noPicksUntil atomic.Int64 // by elapsed
	loadedSeeds  []byte

	replaceFile atomic.Pointer[func(string, []byte, os.FileMode) error] // if set, it stores the directory; for tests

	verifier   *verifier.Verifier
	network    network.Network
	reader     checked.Reader
	writer     writer
	gets       gets
	resets     provenResets
	followed   recentlyFollowed
	book       bookFile
	session    session.Session
	readings   readings
	disk       profileDisk
	tended     chan struct{}                 // closed when tendProfile has ended; nil if there is no folder
	forkSought atomic.Pointer[chan struct{}] // closed when the latest seekFork has ended
	life       context.Context
	end        context.CancelFunc
	background sync.WaitGroup
	closing    sync.Once
}

// Open loads the profile in dir and starts to connect. It does not wait for the network. If the key that it
// connects with cannot sign, the error is NotNow, with RuleCannotSign.
func Open(dir string, options Options) (*Client, error) {
	profile, err := LoadProfileWith(dir, options)
	if err != nil {
		return nil, err
	}
	disk := newProfileDisk(context.Background(), dir, options)
	genesis, err := onDisk(disk.life, disk, func() (*governance.Genesis, error) { return governance.ReadGenesis(profile.path(GenesisFile)) })
	if err != nil {
		return nil, err
	}
	return New(profile, genesis, options)
}

// New is Open for a profile that is in memory already. One without a Dir is ephemeral.
func New(profile *Profile, genesis *governance.Genesis, options Options) (*Client, error) {
	if options.Connections < 0 || options.MaxBatch < 0 || options.MaxBatch > entry.MaxWrites || options.Timeout < 0 {
		return nil, fmt.Errorf("options must not be negative, and a batch holds at most %d writes", entry.MaxWrites)
	}
	options.Connections = max(options.Connections, 1)
	options.MaxBatch = cmp.Or(options.MaxBatch, DefaultBatch)
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	options.Ephemeral = options.Ephemeral || profile.Dir == ""
	if options.Dial == nil {
		options.Dial = Dial
	}
	profile, err := profile.withSigners(options)
	if err != nil {
		return nil, err
	}
	c := &Client{common: &common{profile: profile, genesis: genesis, options: options, credential: profile.WriterKey, opened: time.Now()}}
	c.life, c.end = context.WithCancel(context.Background())
	c.book.filling = make(chan struct{}, 1)
	c.disk = newProfileDisk(c.life, profile.Dir, options)
	if options.Governing {
		c.credential = profile.GovernanceKey
	}
	if options.mendsOffline() && !options.Governing {
		c.replaceLostCredential()
	}
	if c.credential == nil {
		return nil, fmt.Errorf("the profile of %s lacks the key to connect with", profile.Name)
	}
	if err := c.TryKey(); err != nil {
		return nil, err
	}
	trust, err := onDisk(c.life, c.disk, func() (*receipt.Trust, error) { return installed.Trust(profile.Dir, genesis) })
	if err != nil {
		return nil, err
	}
	if profile.Dir == "" && options.Order != nil {
		if trust = options.Order; trust.ID() != genesis.ID() {
			return nil, errors.New("the recovery order is of another ledger")
		}
	}
	cache, err := onDisk(c.life, c.disk, func() ([]byte, error) { return profile.readCache(), nil })
	if err != nil {
		return nil, err
	}
	if _, err := onDisk(c.life, c.disk, func() (any, error) { return nil, c.loadSeeds() }); err != nil {
		return nil, err
	}
	c.order.Store(trust)
	if err := errors.Join(c.openVerifier(trust), c.openSession(trust)); err != nil {
		return nil, err
	}
	c.reader = checked.Reader{Network: &c.network, Verifier: c.verifier, Session: &c.session}
	c.writer.start(c)
	c.network.Start(c.networkConfig(), cache)
	c.background.Go(c.keepTime)
	if profile.Dir != "" {
		c.tended = make(chan struct{})
		go c.tendProfile()
		c.seekFork(trust)
	}
	return c, nil
}

func (c *Client) networkConfig() network.Config {
	p, o := c.profile, &c.options
	return network.Config{
		Life: c.life, Background: &c.background, Opened: c.opened, Writer: &c.writer, Backlog: &c.writer.backlog,
		Genesis: c.genesis, Verifier: c.verifier, Order: c.Order, OwnClock: c.ownClock, Credential: c.credential,
		Member: p.Name, Trust: p.Trust, Seeds: p.Seeds, Addresses: p.Addresses, SettingsPath: p.path(settingsFile),
		Dial: o.Dial, Connections: o.Connections, Timeout: o.Timeout, NoDetours: o.NoDetours,
	}
}

// Close ends every call that is still waiting, and reports if the session could not be stored in the profile.
// It waits for callbacks of Submit, so they must not call it.
func (c *Client) Close() (err error) {
	c.closing.Do(func() {
		c.awaitForkSought()
		c.end()
		c.writer.stop()
		c.network.Stop()
		c.background.Wait()
		if c.tended != nil {
			c.background.Go(func() { door.Wait(c.tended) })
		}
		c.book.close()
		err = c.session.Close()
		c.background.Wait()
	})
	return err
}

// Profile returns the profile that the client was opened with.
func (c *Client) Profile() *Profile { return c.profile }

// Genesis returns the founding document, from which all that the client trusts derives.
func (c *Client) Genesis() *governance.Genesis { return c.genesis }

// Lineage returns the node sets as far as the client has verified them.
func (c *Client) Lineage() receipt.Lineage { return c.verifier.Trust().Lineage() }

// elapsed is the clock of all the client's waits. It is monotonic; the time of day plays no part.
func (c *Client) elapsed() time.Duration { return time.Since(c.opened) }

// keepTime enforces timeouts. Counting ticks rather than reading a clock means that a client which
// was itself paused does not blame its connections.
func (c *Client) keepTime() {
	for ticked := tick; c.sleep(tick, nil); ticked += tick {
		c.network.Tick()
		if c.writer.tick(); ticked%sweepTime == 0 {
			c.network.Sweep(c.writer.keepFinished)
		}
	}
}

// sleep waits for d or a wake-up, and reports whether the client is still open.
func (c *Client) sleep(d time.Duration, wake <-chan struct{}) bool { return c.network.Sleep(d, wake) }

// enter adds a task to the background, unless the client is closing. The task must call c.background.Done.
func (c *Client) enter() bool { return c.network.Enter() }

func (c *Client) openVerifier(trust *receipt.Trust) error {
	if other := c.options.ShareWith; other != nil {
		if c.verifier = other.verifier; c.verifier.Trust().ID() != trust.ID() {
			return errors.New("the client to share with is of another ledger")
		}
		c.verifier.Restart(trust)
		return nil
	}
	c.verifier = verifier.New(trust)
	return nil
}
