// Package disaster is the part of the fault suite that destroys a majority of the voters, under load and on real processes,
// and has the members recover. Saved writes may then be lost, so package check cannot judge these runs.
package disaster
