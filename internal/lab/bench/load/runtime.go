package load

import (
	"os"
	"runtime"
	"runtime/debug"
)

// TuneRuntime keeps a generator's process out of its own measurement, unless the environment says otherwise.
// Its pauses count as waits. And with a thread for every core, its idle threads and its collector would
// take the cores from a system that runs on the same machine.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(800)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(cores, max(6, cores/4)))
	}
}
