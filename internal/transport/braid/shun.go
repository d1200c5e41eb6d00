package braid

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"
)

// A firewall may limit the rate of datagrams, or drop the large ones, and let all of TCP pass. The datagrams alone cannot tell
// that from a policer or a bad line, on which the strands would do harm. So while many are being lost, and no queue explains
// it, one burst of ballast goes on a spare strand. If TCP loses none of that, the sender shuns datagrams.
// See journal/bugs/links/limit-on-datagrams-alone.md.

const (
	// Ballast is sent once so many of the last 32 datagrams with shards have been lost.
	lostForBallast = 7
	// ballastPause follows ballast that has met losses too, so that it takes little of a full path.
	ballastPause = 5 * time.Second
	// Datagrams are shunned four times as long whenever they fail again within a minute.
	shortestShun = 5 * time.Second
	longestShun  = 10 * time.Minute
)

// shunning is a mailer's judgement of datagrams that pass, but badly.
type shunning struct {
	fates        uint32  // a bit for each of the last datagrams with shards, set if it was lost
	lostBefore   bool    // the last report showed a loss too; one alone may show an outage
	ballasted    *strand // nil unless ballast is on its way
	resent       uint32  // by TCP on that strand, before
	nextAt       time.Duration
	began, until time.Duration
}

// tryStrand sends ballast, if that is due. It is called at a report that shows a loss.
func (m *mailer) tryStrand(now time.Duration) {
	s := &m.shunning
	if bits.OnesCount32(s.fates) < lostForBallast || now < s.nextAt || m.pacer.Queued(now) || !m.dealer.pickForReport(now) {
		return
	}
	s.ballasted, s.resent, s.nextAt = m.dealer.to, m.dealer.to.resent, now+ballastPause
	packet := append(binary.BigEndian.AppendUint16(nil, pieceBytes), ballastKind)
	m.dealer.packets = slices.Repeat(append(packet, make([]byte, pieceBytes-1)...), barePackets)
	m.dealer.flush(now)
}

// judgeBallast is called at each report.
func (m *mailer) judgeBallast(now time.Duration) {
	s := &m.shunning
	if now < s.until && m.pacer.CutSince(s.began) { // the path itself is full, and datagrams serve that better
		s.until = now
	}
	if s.ballasted == nil {
		return
	}
	switch tcp := askTCP(s.ballasted.socket); {
	case tcp.closed || tcp.missing || tcp.resent > s.resent:
		s.ballasted = nil
	case m.pacer.Queued(now):
		s.ballasted, s.nextAt = nil, now+time.Second
	case tcp.idle || tcp.segment == 0: // or the kernel will not say
		span := shortestShun
		if now < s.until+time.Minute {
			span = min(max(span, 4*(s.until-s.began)), longestShun)
		}
		*s = shunning{began: now, until: now + span}
		m.pacer.Restart(now)
	}
}
