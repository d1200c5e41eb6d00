// Linkprobe loads one link between two meshes, and prints how much later than the fastest frame each arrived.
// It sends entries every millisecond and a control frame every other, and the far side acknowledges each.
//
//	linkprobe -listen :7500      # on the far machine, first
//	linkprobe -dial FAR:7500 -mbit 37
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/transport"
)

// idleTime lets the link find its distance and go cold before the load begins.
const idleTime = 4 * time.Second

func main() {
	listen, dial := flag.String("listen", "", "address to receive on"), flag.String("dial", "", "address to send to")
	mbit, span := flag.Float64("mbit", 37, "Mbit/s offered; what finds no room is left out"), flag.Duration("for", 12*time.Second, "length of the load")
	udp := flag.Bool("udp", true, "send datagrams; without them the link uses its strands")
	flag.Parse()
	c, name := governancetest.New(1, 12, 3), "n1"
	if *dial == "" {
		name = "n2"
	}
	quiet := slog.New(slog.DiscardHandler)
	register := must(peer.OpenRegister(c.Genesis, os.DevNull, quiet))
	mesh := peer.NewMesh(peer.Config{
		Key: c.Node(name).TLSKey, Report: c.Node(name).Admission.Report, Register: register, Log: quiet,
		Dial: map[string]string{"n1": "", "n2": *dial, "n3": ""},
	})
	r := &recorder{mesh: mesh, answers: *dial == "", down: make(chan struct{}, 1)}
	mesh.Handle(r)
	if *udp {
		must(0, mesh.ListenForDatagrams(*listen))
	}
	go mesh.Run(context.Background())
	if r.answers {
		go accept(mesh, must(net.Listen("tcp", *listen)))
		<-r.down
		r.print()
	} else {
		time.Sleep(idleTime)
		load(mesh, int(*mbit*1e3/8), *span)
	}
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("%s used %.2f s of CPU\n", name, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds())
}

func accept(mesh *peer.Mesh, listener net.Listener) {
	for ctx := context.Background(); ; {
		raw := must(listener.Accept())
		go func() {
			defer raw.Close()
			if conn, key, err := mesh.Answer(ctx, raw.(*net.TCPConn)); err == nil && conn.ConnectionState().NegotiatedProtocol == transport.PeerProtocol {
				mesh.Accept(ctx, conn, key)
			} else if err == nil {
				mesh.AcceptStrand(ctx, conn, key)
			}
		}()
	}
}

func stamped(size int) func([]byte) []byte {
	return func(b []byte) []byte {
		filling := make([]byte, size-8)
		_, _ = rand.Read(filling) // or the link would compress it
		return append(binary.BigEndian.AppendUint64(b, uint64(time.Now().UnixNano())), filling...)
	}
}

func load(mesh *peer.Mesh, size int, span time.Duration) {
	began := time.Now()
	for i := range int(span.Milliseconds()) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Millisecond)))
		if mesh.Room("n2", peer.Replicate) > 0 {
			mesh.Send("n2", peer.Replicate, stamped(size))
		}
		if i%2 == 0 {
			mesh.Send("n2", peer.Control, stamped(100))
		}
	}
	fmt.Printf("%+v\n", mesh.Paths())
	time.Sleep(time.Second)
}

type arrival struct {
	sent  time.Time
	delay time.Duration
	size  int
}

type recorder struct {
	mesh    *peer.Mesh
	answers bool
	down    chan struct{}
	mu      sync.Mutex
	lanes   [2][]arrival
}

func (r *recorder) LinkUp(string)   {}
func (r *recorder) LinkDown(string) { r.down <- struct{}{} }

func (r *recorder) Receive(from string, lane peer.Lane, frame []byte) error {
	sent := time.Unix(0, int64(binary.BigEndian.Uint64(frame)))
	if r.answers && lane == peer.Replicate {
		r.mesh.Send(from, peer.Control, stamped(100))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lanes[lane] = append(r.lanes[lane], arrival{sent, time.Since(sent), len(frame)})
	return nil
}

func (r *recorder) print() {
	const settling = 3 * time.Second
	least := slices.MinFunc(r.lanes[peer.Control], func(a, b arrival) int { return int(a.delay - b.delay) }).delay
	for lane, name := range []string{"control", "entries"} {
		all, early, bytes := r.lanes[lane], time.Duration(0), 0
		var later []time.Duration
		for _, a := range all {
			if a.sent.Sub(all[0].sent) < settling {
				early = max(early, a.delay-least)
			} else {
				later, bytes = append(later, a.delay-least), bytes+a.size
			}
		}
		slices.Sort(later)
		at := func(q float64) float64 { return later[int(q*float64(len(later)-1))].Seconds() * 1e3 }
		fmt.Printf("%s: %.1f Mbit/s; extra ms p50 %.1f, p99 %.1f, worst %.0f; worst at the start %d\n", name,
			float64(bytes)*8e-6/(all[len(all)-1].sent.Sub(all[0].sent)-settling).Seconds(), at(0.5), at(0.99), at(1), early.Milliseconds())
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
