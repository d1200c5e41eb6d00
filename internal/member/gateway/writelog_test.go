package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// withNamedToken serves a member whose one named token may write bills and records.
func (w *world) withNamedToken(t *testing.T, member string) (g *served, token []string) {
	dir := t.TempDir()
	g = serve(t, w.Network, member, client.Options{}, func(c *Config) { c.Named, c.WriteLog = NamedTokensIn(dir), filepath.Join(dir, "writes.log") })
	secret, err := g.Named.Add(NamedToken{Name: "alice", Limits: governance.Limits{Writes: governance.Events{"bill", "record"}}})
	check(t, err)
	return g, []string{"Authorization", "Bearer " + secret}
}

func (w *world) logNamesWhatIsSent(t *testing.T) {
	g, alice := w.withNamedToken(t, "shipper3")
	sample, err := os.ReadFile("../../../samples/bill.json")
	check(t, err)
	g.ok(t, "/v1/bills/issue", object{"holder": "bank1", "blank": true, "file": object{"json": json.RawMessage(sample)}}, alice...)
	code := object{"accept": []governance.Code{{Version: "logged", Apply: governance.MaxApplyVersion}}}
	proposal := g.ok(t, "/v1/governance/propose", object{"action": object{"code": code}}, keyHeader, "logged")["id"].(string)
	g.ok(t, "/v1/governance/withdraw", object{"id": proposal})

	log, err := os.ReadFile(g.WriteLog)
	check(t, err)
	for _, want := range []string{`"issueBill","id":"TWL-2027-000117"`, `"propose","ref":"logged"`, `"withdrawProposal","id":"` + proposal + `"`} {
		if !strings.Contains(string(log), want+`,"result":"sending"`) {
			t.Errorf("no line was sent with %s:\n%s", want, log)
		}
	}
}

func (w *world) notReadyWithoutItsLog(t *testing.T) {
	g, alice := w.withNamedToken(t, "shipper3")
	readiness := func() int {
		response, err := http.DefaultClient.Do(g.request(t, "/readyz", nil))
		check(t, err)
		check(t, response.Body.Close())
		return response.StatusCode
	}
	check(t, os.Mkdir(g.WriteLog, 0o700))
	g.tokenWatch.inUse.Store(true) // as when it starts with a named token
	if readiness() == http.StatusOK || TryWriteLog(g.WriteLog) == nil {
		t.Error("a log that cannot be opened goes unnoticed until the first write")
	}
	g.exchange(t, "/v1/records/put", at("no log", 0, object{"value": ""}), alice...).is(t, 503, "not now", "write-log", "nothing was sent")
	if readiness() == http.StatusOK {
		t.Error("a gateway that can send no write is ready")
	}
	if check(t, os.Remove(g.WriteLog)); !g.canLog() {
		t.Error("with its log mended, and no write since, it is still not ready")
	}
}

func (w *world) removedTokenStops(t *testing.T) {
	g, alice := w.withNamedToken(t, "shipper4")
	stream := g.openStream(t, "/v1/feed/stream", alice...)
	body, sender := io.Pipe()
	upload, status := g.request(t, "/v1/records/put", body, append(alice, "Expect", "100-continue")...), make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := http.DefaultClient.Do(upload); err == nil {
			status <- response.StatusCode
			response.Body.Close()
		}
	}()
	_, err := io.WriteString(sender, `{"id":"late","version":0,`)
	check(t, err)

	check(t, g.Named.Remove("alice"))
	var last string
	for stream.lines.Scan() && !strings.HasPrefix(stream.lines.Text(), ": waiting") {
		if strings.HasPrefix(stream.lines.Text(), "data: ") {
			last = stream.lines.Text()
		}
	}
	if !strings.Contains(last, `"rule":"token"`) {
		t.Errorf("the stream of a removed token has not ended with a problem, but has %q", last)
	}
	_, _ = io.WriteString(sender, `"value":""}`) // the status tells of a failure
	check(t, sender.Close())
	if got := <-status; got != http.StatusUnauthorized {
		t.Errorf("a write that was completed after its token's removal gets %d", got)
	}
}

func TestTheLogHasOnlyWholeLinesWhateverWasLeftInItsFile(t *testing.T) {
	const line = lineStart + `now"}` + "\n"
	path := filepath.Join(t.TempDir(), "writes.log")
	log := newLogFile(path)
	for left, want := range map[string]string{
		"": line, line: line + line, line + `{"ti`: line + line, line + lineStart + "2027": line + line, lineStart: line,
		"somebody's note": "somebody's note\n" + line,
	} {
		check(t, os.RemoveAll(path)) // as a rotation does
		check(t, os.WriteFile(path, []byte(left), 0o600))
		check(t, log.append([]byte(line)))
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("after %q the log is %q, %v", left, got, err)
		}
	}
	check(t, log.close())
}
