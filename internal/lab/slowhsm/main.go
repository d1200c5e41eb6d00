// Command slowhsm makes SoftHSM as slow as a real device, for measurements. It takes the place of tidewater-pkcs11 on the PATH,
// and passes each call on to the real program, which SLOW_HSM_PROGRAM names. It lets one signature through at a time, and
// makes each take at least SLOW_HSM_TAKES, such as 500us.
package main

import (
	"log"
	"os"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/hsmwire"
)

func main() {
	takes, err := time.ParseDuration(os.Getenv("SLOW_HSM_TAKES"))
	if err != nil {
		log.Fatal("SLOW_HSM_TAKES: ", err)
	}
	program, err := hsmwire.Start(os.Getenv("SLOW_HSM_PROGRAM"), os.Environ())
	if err != nil {
		log.Fatal("SLOW_HSM_PROGRAM: ", err)
	}
	var device sync.Mutex
	calls := 0
	err = hsmwire.Serve(func(call hsmwire.Call) hsmwire.Reply {
		device.Lock()
		defer device.Unlock()
		began := time.Now()
		reply, err := program.Call(call, time.Minute)
		if err != nil {
			reply.Failure = err.Error()
		}
		for calls++; time.Since(began) < takes; { //nolint:revive // A sleep would take a millisecond or more.
		}
		return reply
	})
	if err != nil {
		log.Fatal(err)
	}
	device.Lock()
	log.Printf("slowhsm: %d calls", calls)
}
