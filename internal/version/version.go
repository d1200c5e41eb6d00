// Package version names this build.
package version

// Code is the code version in this build's reports, which the members must have accepted. A release
// sets it with -ldflags "-X tidewater.example/tidewater/internal/version.Code=VERSION".
var Code = "0.6.0"
