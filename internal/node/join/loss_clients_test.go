package join_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// acceptLossOf damages the bundle that holds a text on every node, and has the members accept its loss.
func (c *cluster) acceptLossOf(text string) governance.Span {
	c.t.Helper()
	c.write(600)
	c.write(1)
	c.checkAllHold()
	c.must(c.Down())
	for _, name := range c.Nodes() {
		data, err := os.ReadFile(filepath.Join(c.DataDir(name), firstEntries))
		c.must(err)
		c.spoil(int64(bytes.Index(data, []byte(text))), name)
	}
	c.must(c.Up(c.context()))
	lost := c.awaitLoss()
	c.pass(governance.Action{Lost: lost})
	c.awaitReady(c.Nodes()...)
	return lost[0]
}

// feedPage asks a new gateway of bank1 for the first page of its feed.
func (c *cluster) feedPage() (page struct{ Events []client.Event }) {
	c.t.Helper()
	ctx, stop := context.WithCancel(c.context())
	gateway := exec.CommandContext(ctx, localnettest.Binary(c.t), "gateway", "--as", c.Profile("bank1"), "--listen", "127.0.0.1:0", "--json")
	output, err := gateway.StdoutPipe()
	c.must(err)
	c.must(gateway.Start())
	defer func() { stop(); _ = gateway.Wait() }() // it is killed
	var serving struct{ URL string }
	c.must(json.NewDecoder(output).Decode(&serving))
	token, err := os.ReadFile(filepath.Join(c.Profile("bank1"), "gateway/write.token"))
	c.must(err)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serving.URL+"/v1/feed?limit=1000", nil)
	c.must(err)
	request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	response, err := http.DefaultClient.Do(request)
	c.must(err)
	defer response.Body.Close()
	c.must(json.NewDecoder(response.Body).Decode(&page))
	return page
}

func TestMembersGoOnPastAnAcceptedLoss(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	c := &cluster{Network: network, t: t, writer: localnettest.Client(t, network, "bank1")}
	as := func(member string, args ...string) []string { return append(args, "--as", c.Profile(member)) }
	request := func(goods string) string {
		path := filepath.Join(t.TempDir(), "request.json")
		c.must(os.WriteFile(path, fmt.Appendf(nil, `{"document": {"transportDocumentReference": "R1", "isToOrder": true, "goods": %q}, "issueTo": {"partyName": "A bank"}}`, goods), 0o600))
		return path
	}
	c.write(63) // so that both issues fall in one bundle, after some that stay
	c.run(0, "", as("shipper1", "bill", "issue", "--file", request("tea"), "--holder", "bank1")...)
	c.run(0, "", as("bank1", "credit", "issue", "--file", request("terms"), "--number", "C", "--beneficiary", "shipper2", "--expiry", "2099-01-01")...)
	lost := c.acceptLossOf("shipper1/R1")

	c.run(3, fmt.Sprint("go on from position ", lost.End), as("bank1", "feed", "--follow")...)
	if events := c.feedPage().Events; len(events) < 32 || events[len(events)-1].Position >= lost.First {
		t.Errorf("the gateway gives %d events before the loss of %v", len(events), lost)
	}

	c.run(0, "", as("bank1", "bill", "surrender", "shipper1/R1", "--for", "amendment")...)
	c.run(0, "", as("shipper1", "bill", "accept", "shipper1/R1")...)
	issue := []string{"bill", "issue", "--file", request("coffee"), "--holder", "bank1"}
	c.run(2, "name the version, which is 3", as("shipper1", issue...)...)
	c.run(0, "", as("shipper1", append(issue, "--version", "3")...)...)
	c.run(0, "", as("shipper1", issue...)...)

	amend := []string{"credit", "amend", "bank1/C", "--file", request("later"), "--expiry", "2099-06-01", "--version", "1"}
	for range 2 {
		c.run(0, "", as("bank1", amend...)...)
	}
	c.run(0, "", as("shipper2", "credit", "accept", "bank1/C")...)
	c.run(2, "are lost, so give the expiry", as("bank1", amend...)...)
	c.run(0, "", as("bank1", append(amend, "--percent", "100", "--tolerance", "0")...)...)
}
