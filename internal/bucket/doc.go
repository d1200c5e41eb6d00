// Package bucket reads and writes one ledger's objects in an S3-compatible bucket. They are all under the ledger's id.
//
// It can delete nothing, and no call waits for ever. It checks nothing either: no caller trusts a bucket.
//
// The objects under LEDGER-ID/ in a bucket are these:
//
//   - packs/FIRST-END-HASH.pack: A pack, with the same bytes as on a disk.
//   - sequels/END-HASH: A version (1), and the entries from a pack's end up to a certificate, with that certificate. If none is
//     within 4,096 entries, it has only the rest of the pack's last request.
//   - snapshots/SIZE-TIME-RANDOM: A snapshot's list, which is written last: a version (1), the count of its ranges of keys, and
//     for each range its end and the size of its object.
//   - rows/SIZE-TIME-RANDOM/N: The rows of one such range in Snappy's framing format: each key and value after its length, and
//     then an empty key.
//   - tails/SIZE-HASH: Past a loss: a version (1), and the entries from a snapshot up to a certificate, with that certificate.
//   - outlines/FIRST-HASH: A version (1), and the tree's hashes from an accepted loss up to the tree's edge.
//   - nodes/NODE: What the node writes and reads to try the bucket out.
package bucket
