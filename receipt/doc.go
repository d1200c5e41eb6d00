// Package receipt verifies, offline, that an entry is in a ledger. It holds no server code, and
// trusts only what the caller passes in: the ledger's id and, if it has them, an anchor and a recovery order.
// docs/formats.md gives every byte, and testdata holds test vectors.
//
// A receipt is a JSON file:
//
//	{
//	  "format": "tidewater receipt v1",
//	  "position": 41,
//	  "entry": base64,
//	  "path": [hash, …],
//	  "certificate": {"size": 43, "root": hash, "set": 1, "signers": [{"node", "signature"}, …]},
//	  "lineage": {"genesis": hash, "first": set, "links": [{"position", "set", "path", "certificate"}, …]},
//	  "salt": base64
//	}
//
// It is valid if all of these hold:
//
//  1. The lineage's genesis hash and first set hash to the ledger's id.
//  2. Each link's path leads from the transition entry for its set to a root that a majority of
//     that set, and of the set before it, have signed.
//  3. A majority of each set that the certificate names has signed its checkpoint, nobody else has,
//     and nobody twice. The checkpoint's last entry lies between the transition to its newest set
//     and the next transition.
//  4. The RFC 6962 path leads from the entry, at its position, to the checkpoint's root.
//  5. The entry has the form of its kind, if that is known.
//
// After thousands of changes the lineage no longer fits. It then has "omitted": N in place of its
// first N links, and the verifier takes those from an anchor.
//
// After a recovery from a lost majority, one link names a recovery order in place of a path and a certificate. It holds
// only for a verifier that has been given that Order. For such a verifier, a receipt that the order's base lacks is void.
//
// The salt is optional and proves nothing by itself. It opens a document's commitment in the entry.
//
// The keys of a majority of a retired set can sign a false history whose lineage hides their
// retirement. An Anchor, which is a checkpoint that the verifier has pinned, rules that out.
//
// 'go test ./receipt -update' writes the test vectors again.
//
// # The standards
//
// Hashes, proofs, signatures and files follow these texts. Each item says where Tidewater is stricter, or leaves a
// recommendation.
//
//   - RFC 6962 section 2.1, and RFC 9162's checks of proofs: No difference. Only the tree is used: a leaf is an
//     entry's own bytes. Between equal sizes, or from size 0, where they define no consistency proof, it is empty.
//   - RFC 8032, Ed25519: Stricter: no cofactor, k reduced modulo L, and no key of small order. What is valid here is
//     valid there.
//   - RFC 8785: Stricter: a number that it would round is refused, even the 333333333.33333329 of its own example. So
//     write a double in its shortest form, not with 17 digits. A lone string, number or literal is hashed as bytes.
//     Looser: a noncharacter such as U+FFFF is kept, though the I-JSON that it asks for has none, and UTF-16 is read.
//   - C2SP signed-note: Key names are node names, not URLs. A note has up to 128 signatures, where a verifier need
//     only accept 16.
//   - C2SP tlog-checkpoint: The origin is no URL, and no key bears its name. sets is an extension line. Signatures
//     are Ed25519, where it recommends ML-DSA-44 cosignatures, which would not cover that line. The log is a
//     majority, not a key: one voter may sign a checkpoint that never commits, and later one that conflicts with it.
//   - C2SP tlog-tiles: An export has partial tiles only for the sizes at which it was published, and not for every
//     checkpoint that nodes have signed. Content types and caching are up to the web server.
package receipt
