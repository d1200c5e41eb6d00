# A second verifier, from the docs alone

**The problem.** Auditors install nothing, and a format with one implementation has no specification, only a description.
So the TypeScript verifier was written from docs/formats.md and docs/documents.md, with the Go packages unread, and then
compared with the Go command as a black box.

## What the comparison found

It passed every shared vector on its first run. The vectors had been written beside the Go code, so that showed little.
What taught something was 30 awkward documents issued on a real network, and receipts crafted under that network's own node keys.

| input | Go | TypeScript | outcome |
|---|---|---|---|
| a receipt with a field twice, or as `position` and `Position` | valid | malformed | **A fault in Go.** encoding/json takes the last and ignores case, so jq could show one entry while `verify` vouched for another. It now uses json v2, and both are vectors. |
| UTF-16 JSON with a lone surrogate | the checksum of U+FFFD | refused | **A fault in Go:** different files, one checksum. |
| JSON nested 100,000 deep | hashed as plain bytes | refused | **A fault in Go.** Past 10,000 its decoder reports a syntax error, which meant "not JSON". |
| an entry of an unknown kind; a payload cut short | valid | malformed | My wrong guess. The docs were silent, and now say valid. |
| a receipt with a byte-order mark | malformed | valid | The docs were silent. Both refuse it now. |
| a missing zero; base64 with a line break; a transition or handover cut short | valid | malformed | At first left open in the docs, and the cases dropped. See the next section. |

The Go code was first read to fix those three faults, after this verifier was finished.

## Making the two agree

Dropping those cases and loosening the page to fit was the wrong answer: "may refuse" lets one auditor accept what another
rejects. We believed that four inputs differed. Instead of fixing four, I wrote seeded generators, had TypeScript judge each case,
and had Go compare its verdict, its reason and the facts proved. The first run:

| cases | different verdict | same verdict, other reason or facts |
|---|---|---|
| 2,000 vectors with one JSON value changed or respelled | 48 | 143 |
| 1,000 such genesis files | 58 | not compared |
| 2,000 odd entries under good signatures | 261 | 667 |
| 500 odd histories under good signatures | 4 | 7 |
| 10,000 changed documents | 9 | |

Most need a majority's keys or a hand-edited file. Two do not:

- **Go refused honest receipts.** `tlog.Hash` reads its raw JSON, so a hash with `\/` or `\u002B` in it failed. Some JSON
  encoders write those escapes by default, so a receipt that had passed through one verified only in the browser.
- **Two documents had one checksum in Go.** strconv stops reading an exponent at five digits, so `0.`, 10,000 zeros and `1e100005`
  became 0.1, and the comparison of significant digits saw nothing wrong. That case came from reading, not from the generator.
  An exponent beyond ±400 is now refused in both.

**How Go became strict.** json v2 has no required fields. I weighed encoding the result again and comparing the trees (short, but its
error cannot say what is wrong) and a hand-written reader for each type (a second list of all field names). `entry.UnmarshalStrict`
walks the tokens by the types' own tags, and serves the genesis too.

**Which side moved.** Wherever nodes have a rule, as on the limits of entries and payloads, TypeScript took it, since that is released.
On spelling, Go took TypeScript's. No file that a release wrote is affected. Go's decoder gives up at depth 10,000 without learning
whether a file is JSON, so that is now the specification: TypeScript closes the brackets there, and parses the prefix.

**Can the comparison fail?** I planted 17 faults in the TypeScript, nearly all a limit off by one. The default cases caught 14. Making odd values
more frequent made that worse, 12, since one flaw hid another. Now each entry has exactly one odd field, there are 4,000, and all 17 are caught.

**The genesis.** Changing a signed file breaks its signatures, so those 1,000 cases could not show that only Go held a charter to the
rules of governance. A generator that signs each odd charter did: 564 of its 1,000 got two verdicts, a ledger with one founder among them.
Loosening Go's `verify` would have been shorter, but would call a receipt valid for a ledger that no node can run. So TypeScript took the
rules, this time from reading the Go code, and the format page lists them. It also took two things that Go reads, since a founded ledger must
keep opening: an `apply` above 2^53, and an auditor's `left`. All 6 limits that I then moved by one were caught.

**A file's name.** Go refused a document named `*.json` that is not JSON, even when the gateway had issued those very bytes. The page
knows no names, and accepted it. The name now matters only to a write.

## Reading the standards

The first checks were against other implementations. I then read RFC 6962 section 2.1, the last draft (42) of RFC 9162 section 2.1,
RFC 8785 section 3, RFC 8032 sections 3.2 to 5.1.7, and C2SP's signed-note, tlog-checkpoint and tlog-tiles. No hash, proof or byte
differed. What other implementations could not have shown:

- tlog-checkpoint forbids a log to sign two checkpoints that conflict, and signed-note accepts any one known key. A voter signs before
  the commit, so by design one key may do just that. Only a majority is the log. The format page now says so.
- tlog-tiles lets a client fetch a full tile before a checkpoint needs it, and cache it for ever. Export wrote tiles in place, "since
  nothing refers to the tile yet". It now renames them. Two overlapping exports could take a folder back
  from 600 entries to 300, so the folder is locked.
- We refuse RFC 8785's own example, whose `333333333.33333329` it rounds. That is deliberate, and is now stated.

## Choices

**Ed25519.** @noble/curves' `verify` multiplies by the cofactor even with `zip215: false`. A test builds a signature
with a point of order 8 added to R: the library accepts it, and Go refuses it. So the rule is a few lines on the library's
point arithmetic. I did not try WebCrypto, whose rule would be each browser's own.

**Large numbers.** BigInt throughout would read every position, but makes results awkward to serialise, and Node 20's JSON.parse
hides a number's spelling. At 2 billion entries a year, 2^53 is 4 million years off. So a scanner sees each number as spelled,
and refuses one above 2^53 − 1. Numbers that a member picks, such as an expiry, are BigInt. The same scan finds repeated keys.

**The page.** One slot for each file, with no guessing at which is which: a receipt is also a valid anchor, and any file is a
valid document. The script is not minified (about 160 kB), so that an auditor can read it. A first screenshot showed a Remove
button covering a label, which no assertion had caught.

## Cost

Node 20, one run each, on 32 shared cores at a load of about 45: 5 ms for a receipt with three signatures, 0.8 s for a 64 MiB
binary document, and 5.7 s for 60 MB of JSON. The page does this on its main thread, so it freezes for that long.
