// Package bubble runs a test on the fake clock of testing/synctest, in a way that the race detector survives.
//
// All timers of a bubble share one context of the detector (runtime/time.go in Go 1.26, and golang/go#78156). A timer that is
// already due runs on the thread that sets or reads it. If two do so at once, the detector's memory is spoilt, and the process
// crashes then or later. So under the detector a bubble gets one thread. It still finds races, since it goes by the order that
// locks and channels give, and not by what really overlapped.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces() {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the one place.
}

// oneAtATime keeps a parallel test that ends from giving the threads back while another's bubble runs.
var oneAtATime sync.Mutex

func detectsRaces() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
