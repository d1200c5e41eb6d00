// Package rivals races the writes that exclude each other, on real nodes under load, while the leader is killed. It holds
// every answer against the ledger's history, and that history against the promises of docs/trade.md. It has only tests.
package rivals
