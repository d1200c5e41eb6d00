package main

import (
	"fmt"
	"io"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

const insideRequest = "  \tThat is the transport document inside this file. The rest of the file is not proved.\n"

// verdict is what verify says of one receipt.
type verdict struct {
	File              string `json:"file"`
	Valid             bool   `json:"valid"`
	Void              bool   `json:"void,omitempty"` // it is signed, but a recovery has given its entry up
	Error             string `json:"error,omitempty"`
	dossier.Judgement        // of a certification, or of a file that only holds the document
	*provedFacts

	title    *dossier.Finding
	unjudged error // why there is no verdict
}

type provedFacts struct {
	Ledger   entry.ID           `json:"ledger"`
	Position uint64             `json:"position"`
	Kind     string             `json:"kind"`
	Event    string             `json:"event"`
	Member   string             `json:"member,omitempty"`
	Key      *uint32            `json:"key,omitempty"`
	Document string             `json:"document,omitempty"`
	Time     entry.Time         `json:"time,omitempty"`
	Clock    entry.Time         `json:"clock,omitempty"`    // on the signer's machine
	Checksum *document.Checksum `json:"checksum,omitempty"` // of the file that matched
	Size     uint64             `json:"size"`
	Root     merkle.Hash        `json:"root"`
	Signers  []entry.Voter      `json:"signers"`
	Anchored bool               `json:"anchored"`
	InExport bool               `json:"in_export,omitempty"`
	doubts

	Files        int `json:"files,omitempty"` // to which a presentation commits, if there are several
	FilesMatched int `json:"files_matched,omitempty"`

	Unsettled bool `json:"unsettled,omitempty"` // nothing at hand shows whether a recovery has kept the entry

	For   string       `json:"for,omitempty"`       // the member that has left, in whose name Member wrote
	Claim *trade.Claim `json:"certified,omitempty"` // what the bill was at that position

	Approval *trade.Approval `json:"approval,omitempty"` // the two keys that signed

	anchorRelation string
}

// verdictOnProved judges a true receipt. matched is nil if no file was given, and title if none was asked about.
func (v *verification) verdictOnProved(path string, p *receipt.Proved, matched *document.Document, title *dossier.Finding) verdict {
	result := verdict{File: path, provedFacts: v.facts(p, matched), title: title}
	if title != nil {
		result.Judgement = title.Judgement
	}
	if matched != v.document {
		result.Judgement = result.OfWrapper()
	}
	// A receipt is valid with the request from which its bill was issued, though that request gives no title.
	result.Valid = result.Verdict == dossier.GoodTitle || title == nil && (!result.Inside || v.document.Request)
	if !result.Valid {
		result.Error = titleError(path, result.Judgement).Error()
	}
	if title != nil {
		title.Judgement = result.Judgement
	}
	return result
}

func (v *verification) facts(p *receipt.Proved, matched *document.Document) *provedFacts {
	f := &provedFacts{
		Ledger: p.Ledger, Position: p.Position, Kind: p.Kind.String(), Event: describeProved(p), Member: p.Member, Key: p.Key, Document: p.Write.Document,
		Time: p.Time, Clock: p.Clock, Size: p.Checkpoint.Size, Root: p.Checkpoint.Root, Signers: p.Signers, Anchored: v.anchor != nil, InExport: v.export != nil && !p.KeptByOrder,
	}
	f.doubts = v.doubtsOf(p)
	f.Unsettled = p.Standing == receipt.CannotTell && v.export == nil && (v.anchor == nil || v.anchor.Certificate.Size < f.Size)
	if event, err := trade.ParseEvent(p.Write); err == nil {
		if f.For = event.For; event.Op == trade.OpCertify {
			_, claim, _ := sealing.View(sealing.NoKeys).Claim(event.Document, event.Claim)
			f.Claim = &claim
		}
		if f.Approval = event.Approval; f.Approval != nil {
			f.Key = &f.Approval.ApprovedBy
		}
	}
	if matched != nil {
		f.Checksum = &matched.Checksum
	}
	if f.Anchored {
		pinned := v.anchor.Certificate.Size
		f.anchorRelation = fmt.Sprintf("consistent with the checkpoint of size %d", pinned)
		if p.KeptByOrder {
			f.anchorRelation = "not needed, since the recovery order proves that its base holds this entry"
		} else if f.Size > pinned && v.export == nil && v.proof == nil {
			f.anchorRelation = fmt.Sprintf("newer than the checkpoint of size %d, and signed by its nodes or their successors", pinned)
		}
	}
	return f
}

func describeProved(p *receipt.Proved) string {
	switch {
	case p.Kind == entry.KindWrite && p.Write.Op >= entry.FirstGovernanceOp:
		return governance.Describe(p.Write)
	case p.Kind == entry.KindWrite:
		return sealing.Describe(p.Write)
	case p.Kind == entry.KindRoot:
		return fmt.Sprintf("root entry of %s, the leader of term %d", p.Root.Leader, p.Root.Term)
	}
	return p.Kind.String() + " entry"
}

func (v verdict) write(w io.Writer) {
	if v.title != nil {
		writeHeadline(w, v.title)
	} else if !v.Valid {
		fmt.Fprintf(w, "%s: %s\n", headlines[v.Verdict], v.Event)
	} else {
		fmt.Fprintf(w, "Valid: %s\n", v.Event)
	}
	if v.Member != "" {
		key := "a key that an earlier entry of its batch names" + onlyIf(!v.InExport, "; --ledger finds it")
		if v.Key != nil {
			key = fmt.Sprintf("its key %d", *v.Key)
		}
		fmt.Fprintf(w, "  written by\t%s, with %s\n", v.Member, key)
	}
	if v.For != "" {
		fmt.Fprintf(w, "  in the name of\t%s, whose successor it is\n", v.For)
	}
	if v.Time != 0 {
		fmt.Fprintf(w, "  time\t%v\n", v.Time)
	}
	if v.Clock != 0 {
		fmt.Fprintf(w, "  signer's clock\t%v\n", v.Clock)
	}
	var signers []string
	for _, voter := range v.Signers {
		signers = append(signers, fmt.Sprintf("%s (%s)", voter.Name, voter.Owner))
	}
	fmt.Fprintf(w, "  position\t%d of ledger %v\n  checkpoint\tsize %d, root %v\n  signed by\t%s\n", v.Position, v.Ledger, v.Size, v.Root, strings.Join(signers, ", "))
	if v.Files > 0 {
		fmt.Fprintf(w, "  documents\t%d of the presentation's %d files given, and each matches\n", v.FilesMatched, v.Files)
	} else if v.Checksum != nil {
		fmt.Fprintf(w, "  document\tmatches, with checksum %v\n", v.Checksum)
	}
	if v.Inside {
		fmt.Fprint(w, insideRequest)
	}
	if v.InExport {
		fmt.Fprint(w, "  export\tholds this entry and checkpoint\n")
	}
	if v.Anchored {
		fmt.Fprintf(w, "  anchor\t%s\n", v.anchorRelation)
	}
	if v.Unsettled {
		fmt.Fprintln(w, "A recovery has replaced these nodes, and its order does not show that this entry was kept. Only --ledger, or a later --anchor, settles that.")
	}
	if v.title != nil {
		if writeCautions(w, v.title); v.Valid && v.Checksum == nil {
			fmt.Fprintln(w, "A certification is of a bill's number. To know that a file is its document, add --file and --salt-from.")
		}
	} else if v.Member != "" {
		fmt.Fprintln(w, "A receipt proves a past event, not who holds a bill today. For that, ask with 'tidewater bill show'.")
	}
	v.writeDoubts(w, v.Anchored)
}
