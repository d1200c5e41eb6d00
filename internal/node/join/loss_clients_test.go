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
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/sig"
)

// stopStored leaves nodes stopped, with all that was committed in their packs and tables.
func (c *cluster) stopStored(names ...string) {
	c.t.Helper()
	localnettest.StopStored(c.t, c.Network, names...)
}

// lose damages the bundle that holds a text on every node, and returns what is lost.
func (c *cluster) lose(text string) []governance.Span {
	c.t.Helper()
	c.write(600)
	c.write(1)
	c.checkAllHold()
	c.stopStored(c.Nodes()...)
	for _, name := range c.Nodes() {
		offset, err := packtest.Find(c.DataDir(name), text)
		c.must(err)
		c.spoil(offset, name)
	}
	c.must(c.Up(c.context()))
	return c.awaitLoss()
}

// acceptLossOf also has the members accept the loss.
func (c *cluster) acceptLossOf(text string) governance.Span {
	c.t.Helper()
	lost := c.lose(text)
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
	c.write(63) // so that both issues and the changes of key fall in one bundle, after some that stay
	c.run(0, "", as("shipper1", "bill", "issue", "--file", request("tea"), "--number", "R1", "--blank", "--holder", "bank1")...)
	c.run(0, "", as("bank1", "credit", "issue", "--file", request("terms"), "--number", "C", "--beneficiary", "shipper2", "--expiry", "2099-01-01")...)
	rotating, server := []string{"bank2", "bank3", "bank4"}, t.TempDir()
	for i, member := range rotating {
		c.cutRotation(member, i+1)
	}
	c.run(0, "", as("bank5", "member", "key", "add", server)...)
	lost := c.acceptLossOf("shipper1/R1")

	// A repeat of a lost write is answered, and does not wait out its time.
	c.run(3, `"rule":"lost-entry"`, as("shipper1", "bill", "issue", "--file", request("tea"), "--number", "R1", "--blank", "--holder", "bank1", "--json")...)
	for _, member := range rotating {
		c.run(0, "accepted: this profile got key 2, and key 1 is revoked", as(member, "member", "key", "rotate")...)
		c.run(0, "got key 3, and key 2 is revoked", as(member, "member", "key", "rotate")...)
		c.run(0, "accepted: this profile got key 2", as(member, "member", "key", "rotate", "--replace", "1")...)
	}
	c.run(0, "writes with key 2", as("bank5", "member", "key", "add", server)...)
	c.run(3, "is finished, but", as("bank5", "member", "key", "add", server, "--receipt", filepath.Join(t.TempDir(), "receipt.json"))...)
	roster, err := c.writer.Roster(c.context(), client.Read{})
	c.must(err)
	for _, name := range rotating {
		if member, _ := roster.Member(name); len(member.WriterKeys()) != 1 {
			t.Errorf("%s has the keys %v", name, member.Keys)
		}
	}

	c.run(3, fmt.Sprint("go on from position ", lost.End), as("bank1", "feed", "--follow")...)
	if events := c.feedPage().Events; len(events) < 32 || events[len(events)-1].Position >= lost.First {
		t.Errorf("the gateway gives %d events before the loss of %v", len(events), lost)
	}

	c.run(0, "", as("bank1", "bill", "surrender", "shipper1/R1", "--for", "amendment")...)
	c.run(0, "", as("shipper1", "bill", "accept", "shipper1/R1")...)
	// The state that the surrender left cannot be followed from a lost issue, and neither the feed nor the book stops for that.
	c.run(0, `"later":true`, as("bank1", "feed", "--json", "--from", fmt.Sprint(lost.End))...)
	c.run(0, "bill shipper1/R1 is void at version 3", as("bank1", "search")...)
	c.run(0, fmt.Sprint("accepted the loss of ", lost), as("bank1", "search")...)
	issue := []string{"bill", "issue", "--file", request("coffee"), "--number", "R1", "--blank", "--holder", "bank1"}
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

// cutRotation leaves a member's profile as a rotation of key 1 does that is killed after so many of its three steps.
func (c *cluster) cutRotation(member string, steps int) {
	c.t.Helper()
	governing, err := client.Open(c.Profile(member), client.Options{Governing: true, Timeout: time.Minute})
	c.must(err)
	defer governing.Close()
	p := *governing.Profile()
	p.WriterKey = sig.GenerateKey()
	c.must(os.WriteFile(filepath.Join(p.Dir, "writer-retiring.json"), []byte("1"), 0o600))
	c.must(sig.WriteKeyFile(filepath.Join(p.Dir, "writer-pending.key"), p.WriterKey.(*sig.PrivateKey)))
	p.WriterKeyNumber, _, err = governing.AddWriterKey(c.context(), p.WriterKey)
	if c.must(err); steps > 1 {
		c.must(p.Save())
	}
	if steps > 2 {
		_, err = governing.RevokeWriterKey(c.context(), 1)
		c.must(err)
	}
}
