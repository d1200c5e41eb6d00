package client

import (
	"os"
	"time"

	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// orderPoll is how often an open client looks whether a recovery order has been installed in its profile, and stores what it has learnt.
const orderPoll = 250 * time.Millisecond

// Recovery is what a client tells when it has taken up a recovery order. It tells a second time, with PastBase, if the new
// nodes then show that the session was on the side of a fork that the order has given up. If no client ran then, the profile's next one tells that.
type Recovery struct {
	// Position is that of the order. The entries before it stand, and all later positions are given out anew.
	Position uint64
	// PastBase says that the session had seen entries which are void now, or may be. So its last writes may have to be made again.
	PastBase bool
	// InDoubt says that they only may be: the base is long enough, but nothing shows that it ends with the same entries.
	InDoubt bool
}

// note adds what has become of a part of the session.
func (r *Recovery) note(s receipt.Standing) {
	if s != receipt.Stands {
		r.PastBase, r.InDoubt = true, s == receipt.CannotTell && (r.InDoubt || !r.PastBase)
	}
}

// JudgeSession tells what becomes of a profile's stored session if its order, before, gives way to some recoveries. Those are
// all since the genesis, the oldest first. It asks no node. If the session cannot be read, it is in doubt, and there is an error.
func JudgeSession(p *Profile, before *receipt.Trust, recoveries []*entry.Order) (told Recovery, err error) {
	var after installed.Era
	for _, o := range recoveries {
		after, told.Position = after.Then(o.Fingerprint(before.ID()), o.Base), o.Base.Size
	}
	// An order that replaces others may also lack what those had kept of the era before them.
	old := installed.EraOf(before)
	for steps := old.Shared(after); steps <= len(old); steps++ {
		then := old[:steps]
		size, unread := session.Stored(p.sessionPath(then.Name()))
		standing, _ := after.Judge(installed.Place{Era: then, Size: size, Seen: p.storedSeen(then.Name())})
		if unread != nil {
			standing, err = receipt.CannotTell, unread
		}
		told.note(standing)
	}
	return told, err
}

// StoredSession returns the size of the ledger that a profile's session has seen under a trust. It asks no node.
func StoredSession(p *Profile, trust *receipt.Trust) (uint64, error) {
	return session.Stored(p.sessionPath(era(trust)))
}

// Order returns what the client believes without a proof: the genesis, and the recovery order if one is installed.
func (c *Client) Order() *receipt.Trust { return c.order.Load() }

// tendProfile takes up each recovery order that is installed in the profile while the client is open, and keeps the
// profile's directory and checkpoint up to date. It is no part of the client's background, since a disk that hangs must not hold up Close.
func (c *Client) tendProfile() {
	var last, seeds os.FileInfo
	var seen merkle.Prefix
	defer close(c.tended)
	defer func() { c.storeSeen(seen) }()
	defer c.storeDirectory()
	for c.sleep(orderPoll, nil) {
		c.storeDirectory()
		seen, seeds = c.storeSeen(seen), c.tendSeeds(seeds)
		file, err := os.Stat(c.profile.path(installed.File))
		if err != nil || last != nil && os.SameFile(last, file) {
			continue
		}
		trust, err := installed.Trust(c.profile.Dir, c.genesis)
		if err != nil {
			continue
		}
		if last = file; trust.Fingerprint() != c.Order().Fingerprint() && c.enter() {
			c.takeUp(trust)
			c.background.Done()
		}
	}
}

// takeUp leaves every node first, so that no answer of the old ones can enter the new session. Calls begin anew when Order changes,
// so the session has gone back by then.
func (c *Client) takeUp(trust *receipt.Trust) {
	told, before := Recovery{Position: installed.Position(trust)}, installed.EraOf(c.Order())
	c.writer.withdrawSealedBefore(trust)
	c.verifier.Restart(trust)
	c.network.Relist(new(governance.Directory), told.Position)
	c.sleep(tick, nil)
	size := c.session.Restart(c.profile.sessionPath(era(trust)), told.Position)
	c.order.Store(trust)
	c.network.Relist(installed.Directory(trust, c.genesis), told.Position)
	if c.options.Recovered != nil {
		seen, _ := c.seen(c.life, before.Name()) // with less of it, the session is in doubt at worst
		standing, _ := installed.EraOf(trust).Judge(installed.Place{Era: before, Size: size, Seen: seen})
		told.note(standing)
		c.options.Recovered(told)
		if !told.PastBase && size > 1 {
			c.seekFork(trust)
		}
	}
}

// inOneEra makes a call that rests on the session. If the client takes up an order meanwhile, the call begins again: the size
// that it demands, and any answer that it has got, may be void.
func inOneEra[T any](c *Client, call func(order *receipt.Trust) (T, error)) (T, error) {
	for {
		order := c.Order()
		if answer, err := call(order); order == c.Order() {
			return answer, err
		}
	}
}

// minSize returns the least size that may answer a linearizable read or a call for a receipt. Other calls need floor.
func (c *Client) minSize() uint64 { return c.pastBase(c.session.MinSize()) }

// pastBase raises a least size past the newest order. A node that has not committed that may hold other entries than
// the base, so it must not answer even a new session.
func (c *Client) pastBase(size uint64) uint64 {
	if o := c.Order().Order(); o != nil && !c.options.NoSession {
		return max(size, o.Base.Size+1)
	}
	return size
}

// era names the stretch of history since a trust's newest recovery order. It is empty before the first.
func era(trust *receipt.Trust) string { return installed.EraOf(trust).Name() }
