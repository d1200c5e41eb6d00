// Command member stands in for a dishonest member's node. Usage: member FOLDER MIB UNFED...
// After a line on its standard input it certifies nothing more. It gives the UNFED voters one root entry, and the others so many MiB
// of other root entries. It then asks to be elected again.
package main

import (
	"bufio"
	"context"
	"log/slog"
	"os"
	"slices"
	"strconv"

	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/pipeline"
)

type lying struct{ pipeline.Mesh }

func (l lying) Send(to string, lane peer.Lane, build func([]byte) []byte) {
	unfed := func(name string) bool { return slices.Contains(consensus.Unfed, name) }
	if lane != peer.Forward && consensus.Lies.Load() {
		if m, err := consensus.Decode(build(nil)); err == nil && m.Kind == consensus.KindSignatures {
			return
		} else if err == nil && m.Kind == consensus.KindAppend {
			if m.Onward = slices.DeleteFunc(m.Onward, unfed); unfed(to) && m.Size > 0 && m.Supplier != "rival" {
				return
			}
			m.Supplier, build = "", m.Append
		}
	}
	l.Mesh.Send(to, lane, build)
}

func main() {
	consensus.MiB, _ = strconv.ParseUint(os.Args[2], 10, 64)
	consensus.Unfed = os.Args[3:]
	go func() { consensus.Lies.Store(bufio.NewScanner(os.Stdin).Scan()) }()
	links := func(m pipeline.Mesh) pipeline.Mesh { return lying{m} }
	panic(node.Run(context.Background(), os.Args[1], node.Options{Log: slog.New(slog.NewTextHandler(os.Stderr, nil)), Links: links}))
}
