package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func TestAProfileThatCannotStoreItsSessionWritesButShowsNoRead(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, member := range []string{"bank1", "shipper1"} { // A link that leads nowhere fails every write, as a full disk does.
		session := filepath.Join(d.Profile(member), "session")
		d.equal("the link", errors.Join(os.RemoveAll(session), os.Symlink("nowhere", session)), nil)
	}
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank1 --blank --receipt issue.json => position was not stored
		shipper1 0 bill issue --from samples/voyage.jsonl --holder bank1 --blank --receipts receipts
		bank1 0 bill dossier --file samples/cover.txt --proof issue.json --ref nonce --out d.json
		bank1 0 bill transfer shipper1/B --to bank2
		bank1 0 record put key value
		bank1 0 propose rules --kind member --count 10
		bank1 0 member key rotate
		bank1 0 receipt 1 --receipt r.json
		bank1 0 status
		bank1 3 bill show shipper1/B => withheld; --ephemeral
		bank1 3 record get key --stale => withheld
		bank1 3 anchor --node n1 => withheld
		bank1 3 feed => withheld
		bank1 0 record get key --ephemeral => value`)
	put := d.gateway("bank1")("/v1/records/put", "ref-1", map[string]any{"id": "key", "value": []byte("new")})
	d.equal("a write at the gateway", put.Result, "saved")

	c := must(client.Open(d.Profile("bank1"), client.Options{}))
	defer c.Close()
	id, proposed, err := c.Propose(d.Context(), "ref", governance.Motion{Action: governance.Action{Members: governance.MemberChange{Remove: []string{"bank5"}}}})
	d.equal("a proposal", err, nil)
	d.equal("its position is unstored", proposed.Unstored, true)
	must(c.Vote(d.Context(), id, true))
	must(c.AddProfile(d.Context(), d.path("second")))
	must(c.RotateWriterKey(d.Context()))
	d.script("shipper1 0 vote " + id + " no")
}
