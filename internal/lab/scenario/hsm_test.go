package scenario

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/softhsm"
)

func newDeskWithHSM(t *testing.T) (*desk, *softhsm.Token) {
	token := softhsm.New(t)
	d := newDesk(t)
	d.env = append(token.Env, "HSM="+token.URI.String())
	return d, token
}

func TestAMemberKeepsItsKeysInAnHSM(t *testing.T) {
	t.Parallel()
	d, token := newDeskWithHSM(t)
	d.script(`
		bank1 0 member create bank6 --name bank6 --class bank --hsm "$HSM"
		bank1 0 found install $TIDEWATER_AS/genesis.json --as bank6`)
	id := d.json("bank1", "propose member --add bank6", 0).Proposal
	d.pass(id)
	d.script(`
		bank1 0 record put a 1 --as bank6
		bank1 0 member key rotate --as bank6 => got key 2
		bank1 0 member key add server --as bank6 => writes with key 3
		bank1 0 member key add server --as bank6 => writes with key 3
		bank1 0 record put b 2 --as server
		bank1 2 member key rotate --as bank6 --hsm "$(sed -n 's/^URI: //p' bank6/writer-1.key)" => has had the key
		bank1 2 member key add other --hsm "$HSM&pin-value=1" => must not stand in a URI`)
	d.shell("bank1", "grep -r -e 'PRIVATE KEY' -e "+softhsm.PIN+" bank6 server", 1)

	token.Pull()
	d.script(`
		bank1 3 record put d 4 --as server => is not present; To repeat it safely; --ref
		bank1 3 bill pledge shipper1/B --as server => is not present; --attempt
		bank1 3 member key rotate --as bank6 => is not present
		bank1 3 member key rotate --hsm "$HSM" => is not present
		bank1 3 member create bank7 --name bank7 --class bank --hsm "$HSM" => is not present
		bank1 0 record put c 3`)
	token.PutBack()
	d.script(`
		bank1 0 record put d 4 --as server
		bank1 0 member key rotate --hsm "$HSM" => got key 2
		bank1 0 member create bank7 --name bank7 --class bank --hsm "$HSM"
		bank1 0 member key add laptop --hsm none`)
	token.SetPINFile("wrong")
	d.script(`
		bank1 3 record get c => the PIN is wrong
		bank1 0 record get c --as laptop => 3`)
}

// Callers append to records of their own through a gateway, while its token is pulled and put back. A record's version then
// counts the writes that were saved, and must equal the number that the gateway called saved.
func TestAGatewayLosesNothingWhileItsTokenIsPulled(t *testing.T) {
	t.Parallel()
	d, token := newDeskWithHSM(t)
	d.script(`bank1 0 member key add server --hsm "$HSM"`)
	gateway := d.command("bank1", "exec tidewater gateway --as server --listen 127.0.0.1:0 --timeout 1m --json 2>gateway.log")
	output := bufio.NewReader(must(gateway.StdoutPipe()))
	var started struct{ URL string }
	if err := gateway.Start(); err != nil || json.Unmarshal(must(output.ReadBytes('\n')), &started) != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Wait() })
	bearer := "Bearer " + strings.TrimSpace(d.read("server/gateway/write.token"))
	call := func(method, path, ref, body string) (int, string) {
		request := must(http.NewRequest(method, started.URL+path, strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {bearer}, "Content-Type": {"application/json"}, "Idempotency-Key": {ref}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err.Error()
		}
		defer response.Body.Close()
		return response.StatusCode, string(must(io.ReadAll(response.Body)))
	}

	var callers sync.WaitGroup
	var saved, turnedAway atomic.Int64
	var stop atomic.Bool
	counts := make([]uint64, 8)
	for caller := range counts {
		callers.Go(func() {
			for try := 0; !stop.Load(); try++ {
				switch status, answer := call(http.MethodPost, "/v1/records/put", fmt.Sprint(caller, "-", try), fmt.Sprintf(`{"id": "k%d", "value": "dg=="}`, caller)); {
				case status == http.StatusOK:
					counts[caller]++
					saved.Add(1)
				case strings.Contains(answer, `"unknown"`): // as when the leader changes just then
					try--
				case status == http.StatusServiceUnavailable && strings.Contains(answer, "cannot-sign") && strings.Contains(answer, "HSM token"):
					turnedAway.Add(1)
					time.Sleep(5 * time.Millisecond)
				default:
					t.Errorf("%d: %s", status, answer)
					return
				}
			}
		})
	}
	awaitMore := func(count *atomic.Int64) {
		for want, began := count.Load()+200, time.Now(); count.Load() < want && !t.Failed(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Errorf("%d writes are saved, and %d turned away", saved.Load(), turnedAway.Load())
			}
		}
	}
	for range 2 {
		awaitMore(&saved)
		token.Pull()
		awaitMore(&turnedAway)
		if status, _ := call(http.MethodGet, "/readyz", "", ""); status != http.StatusServiceUnavailable {
			t.Errorf("with no token, /readyz gives %d", status)
		}
		token.PutBack()
	}
	awaitMore(&saved)
	stop.Store(true)
	callers.Wait()
	for caller, count := range counts {
		d.equal("the saved writes of a caller", d.json("bank1", fmt.Sprint("record get k", caller), 0).Version, count)
	}
	d.shell("bank1", "grep "+softhsm.PIN+" gateway.log", 1)
	d.shell("bank1", "cat gateway.log", 0, "a key cannot sign", "HSM token", "the key signs again")
}

// A gateway that exited would be started again, and each start would try the wrong PIN.
func TestAGatewayWithAWrongPINWaitsForTheRightOne(t *testing.T) {
	t.Parallel()
	d, token := newDeskWithHSM(t)
	d.script(`bank1 0 member key add server --hsm "$HSM"`)
	token.SetPINFile("wrong")
	gateway := d.command("bank1", "exec tidewater gateway --as server --listen 127.0.0.1:0 --json")
	output, log := bufio.NewReader(must(gateway.StdoutPipe())), bufio.NewReader(must(gateway.StderrPipe()))
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Wait() })
	complaint := must(log.ReadString('\n'))
	token.SetPINFile(softhsm.PIN)
	if started, _ := output.ReadString('\n'); !strings.Contains(complaint, "the PIN is wrong") || !strings.Contains(started, `"url"`) {
		t.Errorf("it said %q, and then %q", complaint, started)
	}
}
