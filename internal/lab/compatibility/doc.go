// Package compatibility holds what past releases wrote, and tests that this one opens and verifies all of it.
// It has only tests.
//
// Each testdata/VERSION.tar.gz was written once, by that release, and must never change. It has no private key.
//
//	genesis.json
//	data/         the folder of a node that was a voter before and after a change of nodes, and was then killed
//	export/       the same ledger as tiles
//	export-with-gap/   from 0.2.0 on: a later export, after the loss of the first entries
//	receipts/     from both sides of that change
//	anchor.json   a checkpoint of the second set
//	bill.json     the document of receipts/issue.json
//	audit.json    what that release's audit reported
//
// From 0.6.0 on, the ledger has clear documents and sealed ones.
// 0.2.0-early.tar.gz is from a build of that version before its release.
//
// A release that adds a stored format adds its own, after extending testdata/story.sh to use that format:
//
//	go test ./internal/lab/compatibility -run TestStore -store
//
// Each testdata/networks/VERSION.tar.gz is a whole network that the release ran until it was killed under load,
// written by killed.sh beside it. In VERSION-joined.tar.gz, written by joined.sh, one node came from a snapshot.
// In VERSION-damaged.tar.gz, written by damaged.sh, the history has holes, remnants and an accepted loss.
// VERSION-recovered.tar.gz, written by recovered.sh, has a recovery, approvals, an offer and a dossier.
// That of 0.6.0 was founded sealed, and its profiles have the seeds that open it.
// A bucket holds only full packs, which are too large to keep here, so a test has the release itself fill one.
// The networks' private keys serve these tests alone.
//
// Some tests run the past releases themselves, which they build from the repository's history. To play every order of
// an upgrade's steps, and not only a few:
//
//	go test ./internal/lab/compatibility -run EveryOrder -orders -timeout 60m
package compatibility
