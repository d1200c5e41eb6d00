package braid

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/budget"
)

const (
	// datagramBytes hold a full piece with its framing.
	datagramBytes = pieceBytes + 24
	// datagramHeaderBytes is what the seal, UDP and IP add.
	datagramHeaderBytes = 51
	// Datagrams are taken to pass for up to this long after one was last reported.
	datagramPatience = budget.Datagrams
	// Until then they are probed for, less often the longer that has been in vain.
	shortestProbePause = 100 * time.Millisecond
	longestProbePause  = 5 * time.Second
	// A path that has lost so many large datagrams in a row may pass only small ones.
	mostLargeLost = 8
	largeBytes    = 1100
	// Blocks have parity for so many datagrams after one was lost on a path with room.
	waryDatagrams = 1 << 15
	// Datagrams may pass each other by this much.
	datagramDisorder = 12 * time.Millisecond
	// mostUnreported bounds the memory for a side that reports nothing.
	mostUnreported = 1 << 16
)

// Post sends a datagram, or loses it, and returns its number. Numbers count from 1.
type Post func(payload []byte) (number uint64)

// A mailer is the carrier that sends packets in datagrams. It remembers which shards were in each, and makes those of a lost one due
// again. So nothing is sent twice that the other side does not need, and all that is sent keeps to the limit.
type mailer struct {
	*sender
	post       Post
	payload    []byte // of the next datagram
	shards     []leaving
	unreported []datagram
	newest     uint64 // that is known to have come
	waryUntil  uint64 // a datagram's number

	passesUntil time.Duration // zero until one has come from the other side
	largeLost   int           // in a row
	probeAt     time.Duration
	shunning    shunning
}

type datagram struct {
	number uint64
	sentAt time.Duration
	large  bool
	shards []leaving
}

func (m *mailer) pickForReport(time.Duration) bool { return true }
func (m *mailer) pickForBare(time.Duration) int    { return bareBytes }
func (m *mailer) risk() float64                    { return max(usualLoss, m.pacer.Loss()) }

// mostPieces leaves room for the parity that a lossy path needs.
func (m *mailer) mostPieces(int) int { return int(min(maxData, maxParity/(4*m.risk()))) }

func (m *mailer) clean() bool { return m.newest >= m.waryUntil && m.pacer.Loss() < 0.01 }

func (m *mailer) pickForShard(now time.Duration, shard leaving) bool {
	if slices.ContainsFunc(m.shards, func(other leaving) bool { return other.block == shard.block }) {
		m.flush(now) // or both would be lost together
	}
	return true
}

func (m *mailer) add(now time.Duration, packet []byte, shard leaving) (wireBytes int) {
	if len(m.payload)+len(packet) > datagramBytes {
		m.flush(now)
	}
	if len(m.payload) == 0 {
		wireBytes = datagramHeaderBytes
	}
	if m.payload = append(m.payload, packet...); shard.block != nil {
		m.shards = append(m.shards, shard)
	}
	return wireBytes + len(packet)
}

func (m *mailer) flush(now time.Duration) {
	if len(m.payload) == 0 {
		return
	}
	if len(m.unreported) == mostUnreported {
		m.giveUp()
	}
	m.unreported = append(m.unreported, datagram{m.post(m.payload), now, len(m.payload) >= largeBytes, m.shards})
	m.payload, m.shards = m.payload[:0], nil
}

// passes tells whether datagrams are believed to arrive. At first it is enough that one has come the other way.
func (m *mailer) passes(now time.Duration) bool {
	if m.passesUntil == 0 && m.braid.mailed.Load() {
		m.passesUntil, m.probeAt = now+datagramPatience, now
	}
	return now < m.passesUntil
}

// probe sends an empty datagram of the full size while it is in doubt that such arrive. It returns when the next is due.
func (m *mailer) probe(now time.Duration) (wake time.Duration) {
	if m.passes(now) && m.largeLost < mostLargeLost {
		return m.passesUntil
	}
	if now >= m.probeAt {
		m.flush(now)
		m.payload = append(m.payload, make([]byte, datagramBytes)...)
		m.flush(now)
		m.probeAt = now + max(shortestProbePause+m.pacer.RoundTrip(), min((now-m.passesUntil)/4, longestProbePause))
	}
	return m.probeAt
}

// observe sends again what was in the datagrams that a report shows to be lost.
func (m *mailer) observe(now time.Duration, r *report) {
	passed, lost := false, false
	for ; len(m.unreported) > 0 && m.unreported[0].number <= r.datagrams.newest; m.unreported = m.unreported[1:] {
		d := m.unreported[0]
		came, known := r.datagrams.has(d.number)
		if known && !came && d.sentAt > r.echo-datagramDisorder {
			break
		}
		if m.unreported[0] = (datagram{}); known {
			m.noteFate(d, came)
		}
		passed, lost = passed || came, lost || known && !came
		for _, shard := range d.shards {
			if !came && !r.lanes[shard.block.lane].has(shard.block.number) {
				m.again(shard)
			}
		}
	}
	if m.judgeBallast(now); lost && m.shunning.lostBefore && now >= m.shunning.until {
		m.tryStrand(now)
	}
	m.shunning.lostBefore = lost
	if passed && m.largeLost < mostLargeLost {
		m.passesUntil = now + m.patience()
	}
	if m.newest = max(m.newest, r.datagrams.newest); m.pacer.Crowded(now) {
		m.waryUntil = 0 // parity would only take room, unless the pacer finds that the losses are the path's own
	}
}

// patience returns for how long the next report may take before the strands take over. It is prompt if a shard is on its way.
func (m *mailer) patience() time.Duration {
	owed := slices.ContainsFunc(m.unreported, func(d datagram) bool { return len(d.shards) > 0 })
	if owed && !m.braid.Crowded() && m.pacer.Loss() < 0.05 {
		return m.pacer.RoundTrip() + 4*reportTime
	}
	return datagramPatience
}

// again makes a lost shard due again, unless its block has arrived. On a path that may well lose that too, one with no parity
// behind it gets a spare. A lost spare is not replaced, or their number would double in each round trip.
func (m *mailer) again(shard leaving) {
	c := &m.cutters[shard.block.lane]
	if shard.spare || shard.block.number < c.first {
		return
	}
	if c.queueInTurn(shard); shard.block.bare() && m.pacer.Loss() > 0.05 {
		shard.spare = true
		c.queueInTurn(shard)
	}
}

func (m *mailer) noteFate(d datagram, came bool) {
	if len(d.shards) > 0 {
		if m.shunning.fates <<= 1; !came {
			m.shunning.fates |= 1
		}
	}
	if !came {
		m.waryUntil = d.number + waryDatagrams
	}
	if d.large && came {
		m.largeLost = 0
	} else if d.large {
		m.largeLost++
	}
}

// giveUp takes all datagrams that are on their way for lost.
func (m *mailer) giveUp() {
	for _, d := range m.unreported {
		for _, shard := range d.shards {
			m.again(shard)
		}
	}
	m.unreported = nil
}

// Mail has the braid send datagrams in place of using its strands, for as long as they arrive. It must be called before Run.
func (b *Braid) Mail(post Post) { b.post = post }

// Mails tells whether the braid is sending datagrams.
func (b *Braid) Mails() bool { return b.mails.Load() }

// Mailed tells whether a datagram has ever come.
func (b *Braid) Mailed() bool { return b.mailed.Load() }

// ReceiveDatagram takes what the other side has posted. It never waits for a handler. A broken rule closes the braid.
func (b *Braid) ReceiveDatagram(number uint64, payload []byte) {
	b.in.mu.Lock()
	next := number == b.in.datagrams.newest+1
	fresh := b.in.datagrams.add(number)
	b.in.mu.Unlock()
	if b.mailed.Store(true); !fresh {
		return
	}
	header := datagramHeaderBytes
	for ; len(payload) >= lengthSize && binary.BigEndian.Uint16(payload) > 0; header = 0 {
		end := lengthSize + int(binary.BigEndian.Uint16(payload))
		err := errMalformed
		if end <= len(payload) {
			err = b.receive(payload[lengthSize:end], header)
		}
		if err != nil {
			b.fail(err)
			return
		}
		payload = payload[end:]
	}
	if probe := header > 0; probe || !next {
		b.tell()
	}
}
