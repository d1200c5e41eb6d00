package receipt_test

import (
	"bytes"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// scenario is a test vector before it is written out. Its reason is empty if it is valid.
type scenario struct {
	name, reason string
	receipt      []byte
	anchor       *receipt.Anchor
	proof        *receipt.Consistency
	document     string
	order        *receipt.Order
	fingerprint  string // if not the order's own
}

func edited(r *receipt.Receipt, edit func(*receipt.Receipt)) []byte {
	r = clone(r)
	edit(r)
	return r.Marshal()
}

func (s *story) validScenarios() []scenario {
	return []scenario{
		{name: "issue", receipt: s.receipt(s.issue, s.early).Marshal()},
		{name: "genesis", receipt: s.receipt(0, s.early).Marshal()},
		{name: "first-of-batch", receipt: s.receipt(s.batch, s.early).Marshal()},
		{name: "second-of-batch", receipt: s.receipt(s.batch+1, s.early).Marshal()},
		{name: "vote", receipt: s.receipt(s.vote, s.early).Marshal()},
		{name: "root-entry", receipt: s.receipt(s.early.Size-1, s.early).Marshal()},
		{name: "during-transition", receipt: s.receipt(s.links[0].Position, s.joint).Marshal()},
		{name: "handover", receipt: s.receipt(s.joint.Size, s.middle).Marshal()},
		{name: "after-two-changes", receipt: s.receipt(s.late, s.last).Marshal()},
		{name: "reissued", receipt: s.receipt(s.issue, s.latest).Marshal()},
		// As the JSON encoders of PHP and .NET write it.
		{name: "escaped-base64", receipt: []byte(strings.NewReplacer("/", `\/`, "+", `\u002B`).Replace(string(s.receipt(s.issue, s.early).Marshal())))},
		{name: "old-with-later-lineage", receipt: edited(s.receipt(s.issue, s.early), func(r *receipt.Receipt) { r.Lineage.Links = s.links })},
	}
}

func (s *story) documentScenarios() []scenario {
	salted := func(position uint64, salt []byte) []byte {
		return edited(s.receipt(position, s.early), func(r *receipt.Receipt) { r.Salt = salt })
	}
	bill := salted(s.issue, s.salt)
	respelled := "\ufeff{\r\n  \"weight\": 1.250e1, \"goods\": \"caf\\u00e9 \\u20ac\",\r\n  \"isToOrder\": true, \"transportDocumentReference\": \"TW-1\"\r\n}"
	return []scenario{
		{name: "document", receipt: bill, document: billText},
		{name: "document-respelled", receipt: bill, document: respelled},
		{name: "document-not-json", receipt: salted(s.scan, s.scanSalt), document: scanText},
		{name: "document-changed", reason: "document", receipt: bill, document: strings.Replace(billText, "12.5", "12.6", 1)},
		{name: "document-duplicate-key", reason: "document", receipt: bill, document: `{"weight":99,` + billText[1:]},
		{name: "document-rounded-number", reason: "document", receipt: bill, document: strings.Replace(billText, "12.5", "12.50000000000000000001", 1)},
		{name: "document-wrong-salt", reason: "document", receipt: salted(s.issue, s.scanSalt), document: billText},
		{name: "document-no-salt", reason: "not-compared", receipt: salted(s.issue, nil), document: billText},
		{name: "document-in-request", receipt: bill, document: `{"issueTo":{},"document":` + billText + `}`},
		{name: "document-in-request-changed", reason: "document", receipt: bill, document: `{"document":` + strings.Replace(billText, "12.5", "12.6", 1) + `}`},
	}
}

func (s *story) damagedScenarios() []scenario {
	type r = receipt.Receipt
	plain, joint, late, other := s.receipt(s.issue, s.early), s.receipt(s.issue, s.joint), s.receipt(s.late, s.last), tell(2)
	signedBy := func(base *r, nodes ...string) []byte {
		return edited(base, func(r *r) { r.Certificate = s.Certify(r.Certificate.Checkpoint, nodes...) })
	}
	replaced := func(old, with string) []byte { return bytes.Replace(plain.Marshal(), []byte(old), []byte(with), 1) }
	certified := func(e ...byte) []byte {
		f := s.fork(1)
		f.add(e)
		return f.receipt(1, f.commit(0, false, "n1", "n2", "n3")).Marshal()
	}
	root := plain.Certificate.Root.String()
	return []scenario{
		{name: "later-format", reason: "malformed", receipt: replaced("receipt v1", "receipt v2")},
		{name: "unknown-field", reason: "malformed", receipt: replaced(`"position"`, `"holder": "bank3", "position"`)},
		{name: "repeated-field", reason: "malformed", receipt: replaced(`"position"`, `"position": 3, "position"`)},
		{name: "field-in-another-case", reason: "malformed", receipt: replaced(`"position"`, `"position": 3, "Position"`)},
		{name: "negative-position", reason: "malformed", receipt: replaced(`"position": `, `"position": -`)},
		{name: "no-certificate", reason: "malformed", receipt: edited(plain, func(r *r) { r.Certificate = nil })},
		{name: "missing-zero", reason: "malformed", receipt: replaced(`"set": 0,`, "")},
		{name: "null-for-zero", reason: "malformed", receipt: replaced(`"set": 0`, `"set": null`)},
		{name: "line-break-in-base64", reason: "malformed", receipt: replaced(`"entry": "`, `"entry": "\n`)},
		{name: "unused-bits-in-base64", reason: "malformed", receipt: replaced(root, root[:42]+string(root[42]+1)+"=")},
		{name: "inexact-position", reason: "malformed", receipt: edited(plain, func(r *r) { r.Position = 1 << 53 })},
		{name: "transition-cut-short", reason: "malformed", receipt: certified(4, 1, 1)},
		{name: "handover-cut-short", reason: "malformed", receipt: certified(5, 1, 1)},
		{name: "root-entry-cut-short", reason: "malformed", receipt: certified(3, 1, 1)},
		{name: "write-cut-short", reason: "malformed", receipt: certified(2, 1, 1)},
		{name: "cut-short", reason: "malformed", receipt: plain.Marshal()[:500]},
		{name: "other-ledger", reason: "other-ledger", receipt: other.receipt(other.issue, other.early).Marshal()},
		{name: "first-set-changed", reason: "other-ledger", receipt: edited(plain, func(r *r) { r.Lineage.First.Voters[3].Owner = "bank9" })},
		{name: "entry-changed", reason: "path", receipt: edited(plain, func(r *r) { r.Entry[len(r.Entry)-3] ^= 2 })},
		{name: "position-changed", reason: "path", receipt: edited(plain, func(r *r) { r.Position++ })},
		{name: "position-past-size", reason: "path", receipt: edited(plain, func(r *r) { r.Position += 1 << 32 })},
		{name: "path-changed", reason: "path", receipt: edited(plain, func(r *r) { r.Path[1][0] ^= 1 })},
		{name: "path-too-long", reason: "path", receipt: edited(plain, func(r *r) { r.Path = append(r.Path, r.Path[0]) })},
		{name: "size-changed", reason: "signature", receipt: edited(plain, func(r *r) { r.Certificate.Size-- })},
		{name: "root-changed", reason: "signature", receipt: edited(plain, func(r *r) { r.Certificate.Root[0] ^= 1 })},
		{name: "spare-signature-changed", reason: "signature", receipt: edited(late, func(r *r) { r.Certificate.Signers[2].Signature[0] ^= 1 })},
		{name: "joint-dropped", reason: "signature", receipt: edited(joint, func(r *r) {
			r.Certificate = s.Certify(r.Certificate.Checkpoint, "n1", "n2", "n3")
			r.Certificate.Joint, r.Lineage.Links = false, nil
		})},
		{name: "half-of-the-signers", reason: "too-few-signers", receipt: signedBy(plain, "n1", "n2")},
		{name: "old-majority-only", reason: "too-few-signers", receipt: signedBy(joint, "n1", "n3", "n4")},
		{name: "majority-of-the-union-only", reason: "too-few-signers", receipt: signedBy(joint, "n1", "n2", "n5")},
		{name: "signer-twice", reason: "signer", receipt: signedBy(plain, "n1", "n2", "n2")},
		{name: "outside-signer", reason: "signer", receipt: signedBy(plain, "n1", "n2", "n3", "n9")},
		{name: "retired-signer", reason: "signer", receipt: signedBy(late, "n1", "n6")},
		{name: "lineage-too-short", reason: "unknown-set", receipt: edited(late, func(r *r) { r.Lineage.Links = r.Lineage.Links[:1] })},
		{name: "link-skipped", reason: "lineage", receipt: edited(late, func(r *r) { r.Lineage.Links = r.Lineage.Links[1:] })},
		{name: "link-set-changed", reason: "path", receipt: edited(late, func(r *r) { r.Lineage.Links[1].Set.Voters[2].Owner = "bank9" })},
		{name: "link-without-old-majority", reason: "too-few-signers", receipt: edited(late, func(r *r) {
			r.Lineage.Links[1].Certificate = s.Certify(s.links[1].Certificate.Checkpoint, "n1", "n6", "n7", "n8")
		})},
	}
}

// forgedScenarios are made with the keys of a majority of set 0, after it has retired.
func (s *story) forgedScenarios() []scenario {
	theft := trade.Transfer("shipper1/TW-1", 2, trade.Party{Member: "bank3"})
	forge := func(shared, size uint64) (*history, *receipt.Receipt) {
		f := s.fork(shared)
		position := f.write("bank2", 0, theft)
		for f.tree.Size() < size-1 {
			f.write("bank2", 0, theft)
		}
		return f, f.receipt(position, f.commit(0, false, "n2", "n3", "n4"))
	}
	_, beyond := forge(s.early.Size, s.latest.Size+1)
	_, oneBeyond := forge(s.early.Size-1, s.early.Size+1)
	_, sameSize := forge(s.issue, s.early.Size)
	rewritten, within := forge(s.issue, s.early.Size-1)
	for rewritten.tree.Size() < s.last.Size {
		rewritten.write("bank2", 0, theft)
	}

	rival := s.fork(s.early.Size)
	rival.change(rival.nextSet("n3", "n4", "n9"), "n2", "n3", "n4")
	rivalReceipt := rival.receipt(rival.write("bank2", 0, theft), rival.commit(1, false, "n3", "n4"))

	twins := s.fork(s.early.Size)
	set := twins.nextSet("n1", "n5", "n9")
	set.Voters[2].Key = set.Voters[1].Key
	twins.change(set, "n1", "n2", "n3", "n5")

	early, anchor := s.receipt(s.issue, s.early), s.receipt(0, s.last).Anchor()
	withLineage := func(r *receipt.Receipt) { r.Lineage.Links = s.links }
	omitting := func(r *receipt.Receipt, omitted, links int) []byte {
		return edited(r, func(r *receipt.Receipt) {
			r.Lineage.Omitted, r.Lineage.Links = uint64(omitted), r.Lineage.Links[links:]
		})
	}
	late, middle := s.receipt(s.late, s.latest), s.receipt(0, s.middle).Anchor()
	return []scenario{
		{name: "omitted-links-from-anchor", receipt: omitting(late, 1, 1), anchor: middle},
		{name: "all-links-from-anchor", receipt: omitting(late, 2, 2), anchor: anchor},
		{name: "omitted-links-without-anchor", reason: "needs-anchor", receipt: omitting(late, 1, 1)},
		{name: "omitted-links-past-anchor", reason: "needs-anchor", receipt: omitting(late, 2, 2), anchor: middle},
		{name: "omitted-links-miscounted", reason: "lineage", receipt: omitting(late, 1, 0), anchor: anchor},
		{name: "omitted-links-hide-retirement", reason: "out-of-range", receipt: omitting(beyond, 1, 0), anchor: anchor},
		{name: "omitted-links-hide-rival", reason: "signer", receipt: omitting(rivalReceipt, 1, 1), anchor: middle},
		{name: "anchor-omits-links", reason: "needs-anchor", receipt: late.Marshal(), anchor: must(receipt.ParseAnchor(omitting(late, 1, 1)))},
		{name: "retired-set-without-anchor", receipt: beyond.Marshal()},
		{name: "retired-set-with-anchor", reason: "out-of-range", receipt: beyond.Marshal(), anchor: anchor},
		{name: "retired-set-with-lineage", reason: "out-of-range", receipt: edited(oneBeyond, withLineage)},
		{name: "new-set-before-its-range", reason: "out-of-range", receipt: edited(early, func(r *receipt.Receipt) {
			r.Lineage.Links, r.Certificate.Set = s.links, 2
			r.Certificate = s.Certify(r.Certificate.Checkpoint, "n6", "n7")
		})},
		{name: "one-key-under-two-names", reason: "lineage", receipt: twins.receipt(0, twins.commit(1, false, "n1", "n5")).Marshal()},
		{name: "rival-successor", reason: "fork", receipt: rivalReceipt.Marshal(), anchor: anchor},
		{name: "other-root-at-anchor", reason: "fork", receipt: sameSize.Marshal(), anchor: early.Anchor()},
		{name: "rewritten-past", reason: "path", receipt: within.Marshal(), anchor: anchor, proof: rewritten.consistency(within.Certificate.Size, s.last.Size)},
		{name: "older-than-anchor", receipt: early.Marshal(), anchor: anchor, proof: s.consistency(s.early.Size, s.last.Size)},
		{name: "older-than-anchor-without-proof", reason: "needs-proof", receipt: early.Marshal(), anchor: anchor},
		{name: "proof-of-other-sizes", reason: "path", receipt: early.Marshal(), anchor: anchor, proof: s.consistency(s.early.Size, s.latest.Size)},
		{name: "at-anchor", receipt: s.receipt(s.issue, s.last).Marshal(), anchor: anchor},
		{name: "newer-than-anchor", receipt: s.receipt(s.late, s.latest).Marshal(), anchor: early.Anchor()},
		{name: "newer-than-anchor-with-proof", receipt: s.receipt(s.late, s.latest).Marshal(), anchor: anchor, proof: s.consistency(s.last.Size, s.latest.Size)},
		{name: "anchor-unsigned", reason: "too-few-signers", receipt: early.Marshal(),
			anchor: &receipt.Anchor{Certificate: &entry.Certificate{Checkpoint: s.early.Checkpoint, Signers: s.early.Signers[:1]}, Lineage: early.Lineage}},
	}
}
