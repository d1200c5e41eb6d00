package regions

import (
	"context"
	"encoding/binary"
	"net"
	"time"
)

const (
	echoPeriod      = 2 * time.Millisecond
	echoPacketBytes = ipHeader + 8 + 8 // with the header of UDP, and a time
)

// Echo times bare round trips from one host to another until ctx ends. Beside a load, that is the load's
// floor. It sends datagrams, so a lost one is left out and holds up no other.
func (n *Network) Echo(ctx context.Context, from, to string) (trips []time.Duration, err error) {
	n.mutex.RLock()
	far := n.named[to]
	n.mutex.RUnlock()
	var mirror net.PacketConn
	if err := n.On(to, func() error {
		mirror, err = net.ListenPacket("udp", far.address.String()+":0")
		return err
	}); err != nil {
		return nil, err
	}
	defer mirror.Close()
	go func() {
		for message := make([]byte, 8); ; {
			_, sender, err := mirror.ReadFrom(message)
			if err != nil {
				return
			}
			_, _ = mirror.WriteTo(message, sender) // as good as lost on the way
		}
	}()
	conn, err := n.Dial(context.WithoutCancel(ctx), from, "udp", mirror.LocalAddr().String())
	if err != nil {
		return nil, err
	}
	start := time.Now()
	go func() {
		defer conn.Close()
		for ; ctx.Err() == nil; time.Sleep(echoPeriod) {
			_, _ = conn.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(start)))) // likewise
		}
	}()
	for message := make([]byte, 8); ; {
		if _, err := conn.Read(message); ctx.Err() != nil {
			return trips, nil
		} else if err != nil {
			return nil, err
		}
		trips = append(trips, time.Since(start)-time.Duration(binary.BigEndian.Uint64(message)))
	}
}
