package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// desks is a gateway of bank4 that has a key of its own, and tokens that sign with other profiles.
type desks struct {
	*served
	t     *testing.T
	owner *client.Client
	dir   string
}

func (w *world) desks(t *testing.T) *desks {
	d := &desks{t: t, owner: w.as("bank4").Client, dir: t.TempDir()}
	d.addKey("server")
	own, err := client.Open(filepath.Join(d.dir, "server"), client.Options{Ephemeral: true})
	check(t, err)
	t.Cleanup(func() { check(t, own.Close()) })
	d.served = serve(t, w.Network, "bank4", client.Options{}, func(c *Config) {
		c.Client, c.Named, c.WriteLog = own, NamedTokensIn(d.dir), filepath.Join(d.dir, "writes.log")
	})
	return d
}

func (d *desks) addKey(profile string) uint32 {
	added, err := d.owner.AddProfile(d.t.Context(), filepath.Join(d.dir, profile))
	check(d.t, err)
	return added.New
}

func (d *desks) addToken(name, profile string) []string {
	secret, err := d.Named.Add(NamedToken{Name: name, Limits: governance.Limits{Writes: governance.Events{"all"}}, Profile: filepath.Join(d.dir, profile)})
	check(d.t, err)
	return []string{"Authorization", "Bearer " + secret}
}

func (w *world) newTokenSignsWithItsOwnKey(t *testing.T) {
	d := w.desks(t)
	for _, name := range []string{"bob", "carol", "carol"} {
		key := d.addKey("checker")
		expect(t, d.ok(t, "/v1/status/about", nil, d.addToken(name, "checker")...), object{"key": key})
		check(t, d.Named.Remove(name))
		check(t, os.Rename(filepath.Join(d.dir, "checker"), filepath.Join(t.TempDir(), "moved")))
	}
	for deadline := time.Now().Add(time.Minute); d.openSigners() > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the keys of removed tokens are still loaded")
		}
	}
}

func (d *desks) openSigners() int {
	d.signers.mu.Lock()
	defer d.signers.mu.Unlock()
	return len(d.signers.bySecret)
}

func (w *world) revokedGatewayStops(t *testing.T) {
	d := w.desks(t)
	d.addKey("clerk")
	alice := d.addToken("alice", "clerk")
	d.ok(t, "/v1/records/put", at("revoked gateway", 0, object{"value": ""}), alice...)
	id := w.as("shipper1").ok(t, "/v1/bills/issue", object{"file": file("noted"), "number": "REVOKED-GATEWAY", "holder": "bank4", "blank": true})["id"]
	noted := d.ok(t, "/v1/bills/note", object{"id": id, "file": file("a price")}, append(alice, keyHeader, "a price")...)
	salt := object{"position": noted["position"], "file": file("a price")}
	d.ok(t, "/v1/proofs/salted", salt, alice...)
	_, err := d.owner.RevokeWriterKey(t.Context(), d.Client.Profile().WriterKeyNumber)
	check(t, err)
	put := at("revoked gateway", 1, object{"value": ""})
	d.exchange(t, "/v1/records/put", put, alice...).is(t, 504, "unknown", "forbidden", "revoked")
	d.exchange(t, "/v1/preview/records/put", put, alice...).is(t, 503, "not now", "forbidden", "revoked")
	d.exchange(t, "/v1/steps?kind=credit", nil, alice...).is(t, 503, "not now", "forbidden", "revoked")
	d.exchange(t, "/v1/proofs/salted", salt, alice...).is(t, 503, "not now", "forbidden", "revoked")
	expect(t, w.as("bank4").ok(t, "/v1/records/show?id=revoked+gateway", nil), object{"version": 1})
}

// hungProfileHoldsUpNoOther has a pipe stand in for a device that hangs while a profile is opened.
func (w *world) hungProfileHoldsUpNoOther(t *testing.T) {
	d := w.desks(t)
	d.addKey("clerk")
	pipe := filepath.Join(d.dir, "hung", "profile.json")
	check(t, os.Mkdir(filepath.Dir(pipe), 0o700))
	check(t, syscall.Mkfifo(pipe, 0o600))
	statusOf := func(r *http.Request) <-chan int {
		status := make(chan int, 1)
		go func() {
			defer close(status)
			if response, err := http.DefaultClient.Do(r); err == nil {
				defer response.Body.Close()
				status <- response.StatusCode
			}
		}()
		return status
	}
	bobs := statusOf(d.request(t, "/v1/steps?kind=credit", nil, d.addToken("bob", "hung")...))
	device, err := os.OpenFile(pipe, os.O_WRONLY, 0) // It returns once the gateway reads.
	check(t, err)
	defer device.Close()
	if !d.lanes[pageLane].TryAcquire(maxPages) {
		t.Fatal("a call that waits for its profile holds a place that other tokens need")
	}
	d.lanes[pageLane].Release(maxPages)
	select {
	case status := <-statusOf(d.request(t, "/v1/records/put", at("beside a hung key", 0, object{"value": ""}), d.addToken("alice", "clerk")...)):
		expect(t, object{"status": status}, object{"status": 200})
	case <-bobs:
		t.Fatal("a write has waited until another token's profile was given up")
	case <-time.After(30 * time.Second):
		t.Fatal("a write waits for another token's profile")
	}
	check(t, device.Close())
	expect(t, object{"status": <-bobs}, object{"status": 503})
}
