package scenario

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/lab/effort"
)

func TestRedirectedOutputIsTheExactValue(t *testing.T) {
	d := newDesk(t)
	for _, value := range []string{"a\tb\r\n\x1b[2J", "\x00\xff", "no line end"} {
		d.write("value", value)
		d.shell("bank1", "tidewater record put k --value-file value && tidewater record get k | cmp - value", 0)
	}
	if _, err := exec.LookPath("script"); err != nil {
		effort.Lack(t, "the program script, to give the command a terminal")
	}
	d.shell("bank1", `tidewater record put k $'\e[2J' && script -qec 'tidewater record get k' /dev/null`, 0, `\x1b[2J`)
}

func TestAFaultOfTheSurroundingsIsNoVerdict(t *testing.T) {
	d := newDesk(t)
	d.write("file", "")
	d.script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank --receipt r.json
		bank1    0 record put k v
		bank1    2 record get k --out missing/value
		bank1    2 record get k --out .
		bank1    3 record get k >/dev/full
		bank1    2 anchor --out missing/anchor.json
		bank1    2 export --out file/ledger
		shipper1 2 bill issue --from samples/voyage.jsonl --holder bank1 --blank --receipts file/receipts
		bank1    0 export --out ledger`)
	running, err := files.LockName(d.path("ledger/unfinished.json"), 0o666) // as an export does
	if err != nil {
		t.Fatal(err)
	}
	d.shell("bank1", "tidewater export --out ledger", 3, "another export")
	running.Unlock()
	// A link to itself is there and cannot be read, even by root.
	d.shell("bank1", "mkdir kept && ln -s a.json kept/a.json && tidewater verify kept", 2, "symbolic links")
	d.shell("bank1", "cd ledger/tile/entries/000.p && f=$(ls) && rm $f && ln -s $f $f", 0)
	d.script(`
		bank1 2 verify r.json --ledger ledger => symbolic links
		bank1 3 audit ledger => symbolic links`)
	d.shell("bank1", "rm ledger/tile/entries/000.p/* && tidewater audit ledger", 1)
}

func TestReceiptsAsWindowsSavesThemOrSwapped(t *testing.T) {
	d := newDesk(t)
	d.shell("shipper1", "tidewater bill issue --file samples/bill.json --holder bank1 --blank --receipt r.json", 0)
	d.write("marked.json", "\ufeff"+d.read("r.json"))
	d.write("genesis.json", "\ufeff"+string(d.Genesis.Marshal()))
	d.shell("bank1", "iconv -t UTF-16 r.json >wide.json", 0)
	d.script(`
		bank1 0 verify marked.json --genesis genesis.json --file samples/bill.json => matches
		bank1 0 verify wide.json --anchor marked.json => Valid
		bank1 2 verify genesis.json --genesis r.json => not a genesis; swapped
		bank1 2 verify genesis.json => it is a genesis; swapped
		bank1 2 verify r.json --genesis /dev/zero => larger than the limit`)
}

func TestCommandsGoThroughAProxy(t *testing.T) {
	d := newDesk(t)
	// The profile names the nodes as only the proxy can reach them, since loopback is never proxied.
	hidden, behind := map[string]string{}, map[string]string{}
	for _, node := range d.Nodes() {
		hidden[node], behind[node+".invalid:7000"] = node+".invalid:7000", d.Address(node)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		node, err := net.Dial("tcp", behind[r.Host])
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer node.Close()
		caller, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(caller, node); caller.Close() }()
		_, _ = io.Copy(node, caller)
	}))
	defer proxy.Close()
	path := filepath.Join(d.Profile("bank1"), "profile.json")
	var profile map[string]any
	if err := json.Unmarshal(must(os.ReadFile(path)), &profile); err != nil {
		t.Fatal(err)
	}
	profile["addresses"] = hidden
	if err := os.WriteFile(path, must(json.Marshal(profile)), 0o600); err != nil {
		t.Fatal(err)
	}
	through := func(url string) string { return "NO_PROXY= no_proxy= HTTPS_PROXY=" + url + " tidewater " }
	d.shell("bank1", through(strings.Replace(proxy.URL, "//", "//a:b@", 1))+"record put k v", 0, "Saved")
	d.shell("bank1", through(strings.Replace(proxy.URL, "//", "//a:b@", 1))+"monitor --out watch --once", 0, "consistent")
	d.shell("bank1", through(proxy.URL)+"record get k --timeout 1s", 3, "HTTPS_PROXY", "407")
}
