// Package version names this build.
package version

// Code is the code version in this build's reports, which the members must have accepted. A release
// sets it with -ldflags "-X tidewater.example/tidewater/internal/version.Code=VERSION".
var Code = "0.6.0"

// OldestPeer is the earliest release whose nodes and clients run beside this one. OldestPeerSupports is the version of apply
// up to which it runs, by which nodes tell its age.
const (
	OldestPeer         = "0.5.0"
	OldestPeerSupports = 5
)
