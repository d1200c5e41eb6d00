package braid

import "time"

const (
	// A path is clean once it has carried firstProof packets with none lost. One that loses a packet in 1,000 passes
	// that test once in 60 tries. After any loss it takes laterProof, and four times as many after each that caused a wait.
	firstProof   = 1 << 12
	laterProof   = 1 << 16
	longestProof = 1 << 24
	// resendRunTime is enough to hear, on every strand, which resends were needless.
	resendRunTime = 3 * time.Second
	// The share that is lost is that of about so many packets.
	sharePackets = 4000
)

// A record is what TCP has shown of a path's losses.
type record struct {
	sound   int // packets since the last loss
	proof   int // how many it takes, if more than firstProof
	resends resendRun
	share   float64 // of packets that are lost
}

// A resendRun is a run of resends that may yet all prove needless, as after a pause.
type resendRun struct {
	packets      int
	until        time.Duration
	sound, proof int // before the first
}

func (r *record) clean() bool { return r.sound >= max(firstProof, r.proof) }

func (r *record) sent() { r.sound, r.share = r.sound+1, r.share*(1-1.0/sharePackets) }

func (r *record) lost() {
	if r.clean() {
		r.proof *= 4
	}
	r.sound, r.proof = 0, max(laterProof, min(r.proof, longestProof))
}

// resent counts TCP's resends as a loss, and takes that back if the other side gets them all twice.
func (r *record) resent(now time.Duration, packets, needless int) {
	r.share = max(0, r.share+float64(packets-needless)/sharePackets)
	d := &r.resends
	if packets > 0 {
		if d.packets == 0 || now >= d.until {
			*d = resendRun{until: now + resendRunTime, sound: r.sound, proof: r.proof}
		}
		d.packets += packets
		r.lost()
	}
	if needless > 0 && d.packets > 0 && now < d.until {
		if d.packets = max(0, d.packets-needless); d.packets == 0 {
			r.sound, r.proof = r.sound+d.sound, d.proof
		}
	}
}
