// Package floods tests that no party's calls cost the others their service. One table has the costliest inputs of every
// call of docs/wire.md. A plain run checks that the table is whole, and that a node serves each input. This floods real
// nodes with each, as a member, a leaver, an auditor and an unknown key, and needs four quiet cores:
//
//	go test ./internal/lab/floods -run Floods -floods 5s -timeout 30m -v
//
// This has all members offer twice the network's top rate, and needs twelve quiet cores:
//
//	go test ./internal/lab/floods -run Twice -overload 10s -v
package floods
