package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// The proof of the directory grows with every node that has come and gone. A short one travels in the greeting.
// A long one follows the greetings page by page, and only to a node that lacks it.

const (
	// longestShortProof crosses a line of 1 Mbit/s within greetTimeout.
	longestShortProof = 256 << 10
	// maxPageSize has room for a page of links, and for the directory of the largest roster that the state can hold.
	maxPageSize = 24 << 20
	// Pages may take any time, as long as each greetTimeout moves this many bytes.
	leastProgress = 32 << 10
)

// knowledge is how far a node has followed the changes of nodes.
type knowledge struct {
	Position  uint64      `json:"position"` // of the root entry that proves its directory; 0 for the genesis
	Directory merkle.Hash `json:"directory"`
	Links     int         `json:"links"` // of the lineage
}

// owesPages tells whether pages follow a greeting. Both sides work that out from the two greetings alone.
func owesPages(from, to greeting) bool {
	return from.Ledger == to.Ledger && from.Proof == nil &&
		from.Knows.Position > to.Knows.Position && from.Knows.Directory != to.Knows.Directory
}

// passPages sends or takes the pages that follow two greetings, if any do. It passes one proof at a time to or from each
// peer: dials pile up while there is no link, and would share a narrow line and the processor.
func (m *Mesh) passPages(conn io.ReadWriter, key sig.PublicKey, ours, theirs greeting, proof *protocol.DirectoryReply) error {
	sends := owesPages(ours, theirs)
	if !sends && !owesPages(theirs, ours) {
		return nil
	}
	if _, busy := m.paging.LoadOrStore(key, nil); busy {
		return errors.New("the proof of the directory is still on its way")
	}
	defer m.paging.Delete(key)
	if sends {
		return sendPages(conn, proof, theirs.Knows.Links)
	}
	return m.fetchPages(conn, ours.Knows.Links)
}

// sendPages waits for a byte in answer to each page, so that the link does not begin while the other side still checks them.
func sendPages(conn io.ReadWriter, proof *protocol.DirectoryReply, held int) error {
	for {
		page, next := proof.Page(held)
		if err := writeFrame(conn, page); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil || !page.More {
			return err
		}
		held = next
	}
}

func (m *Mesh) fetchPages(conn io.ReadWriter, held int) error {
	for {
		page, err := readFrame[protocol.DirectoryReply](conn, maxPageSize)
		if err == nil {
			held, err = m.Register.learnPage(&page, held)
		}
		if err != nil {
			return fmt.Errorf("its proof of the directory: %w", err)
		}
		if _, err := conn.Write([]byte{1}); err != nil || !page.More {
			return err
		}
	}
}

// patientConn hangs up when ctx ends, or when too little has moved for greetTimeout.
type patientConn struct {
	ctx  context.Context
	conn *tls.Conn
}

// Read waits for all of b, up to leastProgress, so b must not reach past what is due.
func (c patientConn) Read(b []byte) (int, error) {
	defer hangUpLate(c.ctx, c.conn)()
	return io.ReadFull(c.conn, b[:min(len(b), leastProgress)])
}

func (c patientConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		inTime := hangUpLate(c.ctx, c.conn)
		n, err = c.conn.Write(b[written:min(len(b), written+leastProgress)])
		inTime()
		written += n
	}
	return written, err
}
