// Package generate fills a stopped local network with a large, valid ledger, far faster than the
// network could commit it. It holds every key, so it acts as members, leader and voters at once, and
// the entries pass through the same apply as any others, and end in the same packs.
//
// It works on a copy of the most up-to-date node's data, and hands that to every node at the end.
// If it is interrupted before then, the network is as it was.
//
// For nodes on separate machines, give each a copy of the network, and run the command there with --node and the same
// --time. With --upload, each full pack goes from memory to the buckets, and about ten are in memory at once. Each
// record of --bytes is written 4,096 times, so the state stays small.
package generate
