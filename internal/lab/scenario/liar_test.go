package scenario

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

// falsifying returns an address at which a node answers a member with one text in place of another.
func (d *desk) falsifying(node string, member *client.Profile, truth, lie string) string {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", transport.ServerConfig(must(nodedir.Load(d.NodeDir(node))).TLSKey)))
	d.Cleanup(func() { _ = listener.Close() })
	relay := func(from, to *transport.Conn, told string) {
		defer to.Close()
		for frame, err := from.ReadFrame(); err == nil; frame, err = from.ReadFrame() {
			to.Send(protocol.Raw(bytes.ReplaceAll(frame, []byte(truth), []byte(told))).Append)
		}
	}
	serve := func(conn net.Conn) {
		caller := transport.NewConn(conn, protocol.MaxCallSize)
		defer caller.Close()
		if secured, _, err := transport.Dial(d.Context(), d.Address(node), transport.ClientProtocol, member.WriterKey); err == nil {
			called := transport.NewConn(secured, protocol.MaxReplySize)
			go relay(caller, called, truth)
			relay(called, caller, lie)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String()
}

// Each follower tells another lie, so no two nodes agree, and any answer would be one node's word.
func TestACreditsDrawingsAreShownOnNoOneNodesWord(t *testing.T) {
	d := newDesk(t)
	d.script(`
		bank1    0 credit issue --file samples/credit.txt --number C --beneficiary shipper2 --expiry 2037-04-30
		shipper2 0 credit present bank1/C --drawing DRAWING-TRUE --percent 10`)
	leader, profile := d.leader(), must(client.LoadProfile(d.Profile("auditor1")))
	profile.Addresses = map[string]string{}
	for i, node := range slices.DeleteFunc(d.Nodes(), func(name string) bool { return name == leader }) {
		profile.Addresses[node] = d.falsifying(node, profile, "DRAWING-TRUE", []string{"DRAWING-LIE1", "DRAWING-LIE2"}[i])
	}
	if err := files.WriteJSON(profile.Dir+"/profile.json", profile); err != nil {
		t.Fatal(err)
	}
	d.script(`
		auditor1 3 credit show bank1/C --timeout 1s
		auditor1 0 credit show bank1/C --stale => DRAWING-`)
}
