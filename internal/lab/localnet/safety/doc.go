// Package safety holds tests of the protocol's safety rules on real nodes. They look only at what clients
// and operators see, so they hold however the write path is built.
package safety
