// Package pack reads and writes packs: files of committed entries that never change.
//
// A pack holds a range of whole bundles, and is named FIRST-END-HASH.pack after that range and the SHA-256 of
// its bytes. It is a series of records, one for each bundle, and then an index in pages. The name and the file's
// size say where each page lies. A page says where the records of its bundles lie, and holds every hash that
// joins them to the ledger's root at END. So two reads give any entry with its proof, and each page can be
// audited apart from the others. A pack says nothing of whose it is: the reader compares that root with one
// that it trusts.
//
// # The format
//
// The index has a page for each 4,096 positions, counted from a multiple of that number. The two reads for an entry
// are usually about 12 KB together, and always under 600 KB.
//
// The version is 2, which means CRC-32C and SHA-256. Each checksum also covers the place where its bytes belong.
// Numbers of fixed width are little-endian, with their bytes in brackets below, and the rest is encoded as in
// docs/formats.md.
//
//   - record: version (1), bundle number (8), length (4), checksum (4); then one part, or four parts of 8 entries
//     each if the entries take over 512 KiB.
//   - part: length (4), codec (1), the bundle's root (32), the roots of all four parts or none, optional waypoint,
//     entries, checksum (4).
//   - entries, codec 0: each entry after its length. This codec is used only if some entry does not have the form of
//     its kind.
//   - entries, codec 1: whether trees are left out (1), the noise after its length, and one Snappy block that has
//     each entry's text after its length.
//   - page: version (1), heights of a bundle and of a page (1 each), its first position (8), the pack's end (8),
//     offset of its first record (8), the tree's edge at its first position, a row for each bundle, the roots of the
//     largest subtrees from the page's end to the pack's, checksum (4).
//   - row: the bundle's root (32), waypoint flag (1), the lengths of four parts (4 each).
//
// Codec 1 splits each write entry and root entry in two. The fields that do not compress go into the noise, in their
// order: the signature, the tree, the state, the time and the expiry. The time and the expiry are each stored as a
// zigzag varint of the difference from the one before it in the part. The rest of the entry is its text. If a fifth
// of a bundle's entries are root entries, their tree is left out, and a reader computes it from the hashes in the
// page. docs/sizing.md gives the bytes that a write then takes.
package pack
