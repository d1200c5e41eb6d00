package regions

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	mtu      = 1500
	ipHeader = 20
	// queueLimit is how long a packet may wait for a pipe before it is dropped, as at a router.
	queueLimit = 50 * time.Millisecond
	// maxInFlight packets between two hosts are 100 MB. More are dropped.
	maxInFlight = 1 << 16
)

type packet struct {
	bytes [mtu]byte
	size  int
	due   time.Time
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// pipe is the way from one region to another, which all their hosts share.
type pipe struct {
	mutex   sync.Mutex
	free    time.Time // when it will have sent all that it holds
	carried atomic.Uint64
}

// admit returns when a packet will have left the pipe, or false if it is dropped.
func (p *pipe) admit(now time.Time, size int, quality Quality) (time.Time, bool) {
	if quality.Mbit > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.free.Before(now) {
			p.free = now
		} else if p.free.Sub(now) > queueLimit {
			return now, false
		}
		p.free = p.free.Add(time.Duration(float64(size) * 8e3 / quality.Mbit))
		if !quality.Policed {
			now = p.free
		}
	}
	p.carried.Add(uint64(size))
	return now, true
}

// wire carries packets from one host to another, in order.
type wire struct {
	inFlight chan *packet
	held     atomic.Int64
}

func (w *wire) deliver(to *host) {
	for p := range w.inFlight {
		time.Sleep(time.Until(p.due))
		to.receive(p.bytes[:p.size])
		w.held.Add(-1)
		packets.Put(p)
	}
}

// receive loses a packet that the kernel refuses.
func (h *host) receive(packet []byte) { _, _ = h.device.Write(packet) }

// route passes on each packet that leaves a host, until the host is closed.
func (n *Network) route(from *host) {
	wires := map[*host]*wire{}
	defer func() {
		for _, w := range wires {
			close(w.inFlight)
		}
	}()
	for p := new(packet); ; {
		var err error
		if p.size, err = from.device.Read(p.bytes[:]); err != nil {
			return
		}
		now := time.Now()
		to := n.decide(from, p, now)
		switch w := wires[to]; {
		case to == nil:
		case !p.due.After(now) && (w == nil || w.held.Load() == 0):
			to.receive(p.bytes[:p.size])
		case w == nil || w.held.Load() < maxInFlight:
			if w == nil {
				w = &wire{inFlight: make(chan *packet, maxInFlight)}
				wires[to] = w
				go w.deliver(to)
			}
			w.held.Add(1)
			w.inFlight <- p
			p = packets.Get().(*packet)
		}
	}
}

// decide returns the host that a packet reaches, or nil if it is lost, and sets when it is due there.
func (n *Network) decide(from *host, p *packet, now time.Time) *host {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	number := int(p.bytes[ipHeader-1])
	if p.size < ipHeader || p.bytes[0]>>4 != 4 || number < 1 || number > len(n.hosts) {
		return nil
	}
	to := n.hosts[number-1]
	if p.due = now; from.region == Everywhere || to.region == Everywhere {
		return to
	}
	if (now.Before(from.resetUntil) || now.Before(to.resetUntil)) && p.turnIntoReset() {
		return from
	}
	if from.region != to.region {
		const protocolUDP = 17
		if n.NoDatagrams && p.bytes[9] == protocolUDP && p.size != echoPacketBytes {
			return nil
		}
		var admitted bool
		if p.due, admitted = n.pipes[from.region][to.region].admit(now, p.size, n.quality); !admitted || 100*rand.Float64() < n.quality.LossPercent {
			return nil
		}
		p.due = p.due.Add((n.RoundTrip(from.region, to.region) + rand.N(n.Jitter+1)) / 2)
	}
	for condition := range n.imposed[[2]string{from.name, to.name}] {
		if condition.Cut || rand.Float64() < condition.Loss {
			return nil
		}
		p.due = p.due.Add(condition.Delay + rand.N(condition.Jitter+1))
	}
	return to
}

// turnIntoReset replaces a packet of an open TCP connection with the reset that answers it (RFC 9293, 3.10.7.1).
func (p *packet) turnIntoReset() bool {
	const protocolTCP, tcpHeader, flagReset, flagAck = 6, 20, 0x04, 0x10
	ip, tcp := p.bytes[:ipHeader], p.bytes[ipHeader:ipHeader+tcpHeader]
	if ip[0] != 0x45 || ip[9] != protocolTCP || tcp[13]&(flagAck|flagReset) != flagAck {
		return false
	}
	order := binary.BigEndian
	swap := func(pair []byte) {
		for i, half := 0, len(pair)/2; i < half; i++ {
			pair[i], pair[half+i] = pair[half+i], pair[i]
		}
	}
	swap(ip[12:20]) // the addresses
	swap(tcp[:4])   // the ports
	swap(tcp[4:12]) // the numbers of the sequence and of the acknowledgement
	clear(tcp[8:])
	tcp[12], tcp[13], p.size = tcpHeader/4<<4, flagReset, ipHeader+tcpHeader
	order.PutUint16(ip[2:], ipHeader+tcpHeader)
	clear(ip[10:12])
	order.PutUint16(ip[10:], checksum(0, ip))
	order.PutUint16(tcp[16:], checksum(protocolTCP+tcpHeader, p.bytes[12:p.size])) // TCP's covers the addresses too
	return true
}

// checksum is that of RFC 1071, for an even number of bytes.
func checksum(sum uint32, data []byte) uint16 {
	for i := 0; i < len(data); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(data[i:]))
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}
