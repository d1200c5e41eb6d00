package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// MaxRivalSize is the largest entry that a node sends to prove a conflict.
const MaxRivalSize = 1024

// Rival is the entry that has used a refused write's version or reference, with its proof.
type Rival struct {
	Position, Size uint64 // Size is that of the certificate to which Path leads
	Entry          []byte
	Path           []merkle.Hash
}

func (v *Rival) append(b []byte) []byte {
	return entry.AppendHashes(entry.AppendBytes(entry.AppendUint(entry.AppendUint(b, v.Position), v.Size), v.Entry), v.Path)
}

func readRival(r *entry.Reader) *Rival {
	return &Rival{Position: r.Uint(), Size: r.Uint(), Entry: r.Bytes(MaxRivalSize), Path: r.HashesInPlace(entry.MaxPathLength)}
}

// AreRivals tells whether a saved entry shows by itself that a member's write can never be saved. It may miss a conflict.
func AreRivals(earlier []byte, member string, body []byte) bool {
	header, savedBody, err := entry.ParseHeader(earlier)
	if err != nil || header.Member == member && bytes.Equal(savedBody, body) {
		return false
	}
	saved, savedErr := entry.ParseWrite(savedBody)
	own, ownErr := entry.ParseWrite(body)
	switch {
	case savedErr != nil || ownErr != nil || saved.Ref != own.Ref:
		return false
	case header.Member == member && trade.SameButForApproval(saved, own):
		return false
	case passesBill(saved) && passesBill(own):
	case saved.Op != own.Op || own.Op != trade.OpIssueBill && own.Op != trade.OpPutRecord: // not every event uses a version up
		return false
	case own.Ref != "":
		return header.Member == member
	}
	return saved.Document == own.Document && saved.Version == own.Version
}

// passesBill tells whether a write is one of those by which a holder gives a version of a bill away.
func passesBill(w entry.Write) bool {
	return w.Ref == "" && slices.Contains([]entry.Op{trade.OpTransfer, trade.OpEndorse, trade.OpPledge, trade.OpRelease, trade.OpSurrender}, w.Op)
}

// ConflictReason says that an entry, by a member, has used the version or reference of a write.
func ConflictReason(member string, position uint64, body []byte) string {
	w, _ := entry.ParseWrite(body) // the rules have read it
	used := fmt.Sprintf("version %d of %s", w.Version, w.Document)
	if w.Ref != "" {
		used = fmt.Sprintf("reference %q", w.Ref)
	}
	return fmt.Sprintf("another write, by %s at position %d, has used %s", member, position, used)
}
