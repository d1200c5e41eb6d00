// Package platform stands in for secure hardware. It signs reports on the nodes that it hosts, and keeps
// a monotonic counter for each, in a folder apart from theirs. Unlike hardware it measures nothing:
// whoever can read its key can sign any report.
//
// # The counter
//
// Each sync of the log writes a stamp, which is the number of the node's start and the number of the sync. The node
// then advances the counter to that stamp, with one more sync, before any vote or signature leaves. At its next start
// it may trust its disk only if the stamp there is from this counter, and is not behind it. Each counter numbers its
// starts from a random point, so it trusts no other node's disk.
//
// If the counter is removed or replaced while the node runs, the node writes it again. If the whole platform folder
// is replaced, the node also stops. record.go gives the format.
package platform
