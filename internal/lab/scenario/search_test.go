package scenario

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestAClerkSearchesAndSeesWhatIsDue(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "a document")
	d.script(`
		shipper1 0 bill issue --file doc --number A1 --blank --holder bank1:acme
		shipper1 0 bill issue --file doc --number A2 --blank --holder bank1:acme
		shipper1 0 bill issue --file doc --number B1 --blank --holder bank2
		bank1    0 bill transfer shipper1/A2 --to bank3
		bank2    0 bill offer shipper1/B1 --to bank1
		bank1    0 credit issue --file doc --number LC1 --beneficiary shipper2 --expiry 2099-01-01
		shipper2 0 credit present bank1/LC1 --percent 10 --drawing 1
		bank1    0 search --customer acme => 2 listed of 2 found
		bank1    0 search --customer acme --state elsewhere => last seen
		bank1    0 search --number 1 --kind bill --since 2020-01-01 --limit 1 => 1 listed of 2 found
		bank1    0 search --until 2020-01-01 => 0 found
		bank1    0 search --ephemeral --stale => 4 found
		bank1    2 search --state lost => not a state
		bank1    2 search --since 01/02/2027 => YYYY-MM-DD
		bank1    2 search --kind record => bill or credit
		bank1    0 list --due => drawing: drawing 1
		bank1    2 list --due --member bank2 => your own`)
	d.shell("bank1", `tidewater member key add "$PWD/second"`, 0)
	d.script(`
		bank1    0 member controls --needs-approval bill.pledge
		bank1    3 bill pledge shipper1/A1`)
	var duties []any
	for after, more := "", true; more; more = after != "" {
		page := d.json("bank1", "list --due --limit 1 --after '"+after+"'", 0)
		duties = append(duties, page.Items[0]["duty"])
		after, _ = page.Next.(string)
	}
	d.equal("page by page", duties, "[approval drawing offer]")
}

// Each search is a process of its own. Some are killed, and the book is deleted under others.
func TestProcessesShareOneBook(t *testing.T) {
	d := newDesk(t)
	const rounds, bills = 4, 300
	for round := 1; round <= rounds; round++ {
		lines := ""
		for n := range bills {
			lines += fmt.Sprintf(`{"document": {"transportDocumentReference": "R%d-%d"}, "holder": "bank1:c%d", "blank": true}`+"\n", round, n, n%3)
		}
		d.write("bills.jsonl", lines)
		d.shell("shipper1", "tidewater bill issue --from bills.jsonl", 0)
		var group sync.WaitGroup
		group.Go(func() {
			_ = d.command("bank1", fmt.Sprintf(`tidewater search & sleep 0.0%d; kill -9 $!; [ %[1]d = 3 ] || rm -rf "$TIDEWATER_AS/book"`, 1+round)).Run()
		})
		for range 3 {
			group.Go(func() {
				var page struct{ Total int }
				text, err := d.command("bank1", "tidewater search --json --customer c1").Output()
				if err != nil || json.Unmarshal(text, &page) != nil || page.Total != round*bills/3 {
					t.Errorf("in round %d a search finds %d: %v", round, page.Total, err)
				}
			})
		}
		group.Wait()
	}
}

func TestABackOfficeMirrorsItsBookFromTheFeedAlone(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "a document")
	d.script(`
		shipper1 0 bill issue --file doc --number A --endorsee shipper2 --holder shipper2
		shipper2 0 bill endorse shipper1/A --blank
		bank1    0 credit issue --file doc --number LC --beneficiary shipper2 --nominated bank2 --expiry 2099-01-01
		shipper2 0 credit present bank1/LC --percent 10 --drawing 1 --bill shipper1/A
		bank2    0 credit honour bank1/LC --drawing 1
		bank1    0 credit reimburse bank1/LC --drawing 1
		bank1    0 bill pledge shipper1/A`)
	var feed struct {
		Events []struct{ After []map[string]map[string]any }
	}
	if err := json.Unmarshal(must(d.command("bank1", "tidewater feed --json").Output()), &feed); err != nil {
		t.Fatal(err)
	}
	mirror := map[string]map[string]any{}
	for _, event := range feed.Events {
		for _, state := range event.After {
			for kind, fields := range state {
				mirror[kind] = fields
			}
		}
	}
	for kind, id := range map[string]string{"bill": "shipper1/A", "credit": "bank1/LC"} {
		var shown map[string]any
		if err := json.Unmarshal(must(d.command("bank1", "tidewater "+kind+" show --json "+id).Output()), &shown); err != nil || len(mirror[kind]) < 8 {
			t.Fatalf("the mirror has %v: %v", mirror[kind], err)
		}
		for field, value := range mirror[kind] {
			d.equal(kind+"'s "+field, value, fmt.Sprint(shown[field]))
		}
	}
	d.equal("the drawing", []any{mirror["drawing"]["state"], mirror["drawing"]["reimbursed_by"]}, "[honoured [bank1]]")
}

func TestABookForgetsWhatARecoveryHasMadeVoid(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "a document")
	d.script(`
		shipper1 0 bill issue --file doc --number KEPT --blank --holder bank1
		auditor1 0 bill show shipper1/KEPT --node n3`)
	d.equal("stopping", d.Stop("n3"), nil)
	d.script(`
		shipper1 0 bill issue --file doc --number LOST --blank --holder bank1
		bank1    0 bill surrender shipper1/KEPT --for delivery
		bank1    0 search => 2 found; KEPT is surrendered`)
	running := must(client.Open(d.Profile("bank1"), client.Options{Timeout: time.Minute}))
	defer running.Close()
	d.equal("before", must(running.Search(d.Context(), client.Read{}, client.SearchQuery{})).Total, 2)
	d.shell("bank1", "net="+d.Dir+"; tidewater down --dir $net && rm -r $net/nodes/n[12] $net/platform/n[12].* && tidewater recover --dir $net", 0)
	recovered := must(localnet.Open(d.Dir, localnet.Options{Binary: localnettest.Binary(t)}))
	t.Cleanup(func() { must(0, recovered.Down()) })
	d.shell("bank1", "tidewater up --dir "+d.Dir, 0)
	d.script(`
		shipper1 0 bill issue --file doc --number NEW --blank --holder bank1 --timeout 1m
		bank1    0 search => 2 found; KEPT is active; NEW is active`)
	d.equal("for a client that stayed open", must(running.Search(d.Context(), client.Read{}, client.SearchQuery{State: "active"})).Total, 2)
	d.equal("books", len(must(os.ReadDir(filepath.Join(d.Profile("bank1"), "book")))), 1)
}

func TestSealedDocumentsAreFoundByWhatTheirPartiesKnow(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "a document")
	d.script(`
		shipper1 0 member seal
		bank1    0 member seal
		bank2    0 member seal
		shipper1 0 bill issue --file doc --number TWL-77 --blank --holder bank2:first
		bank2    0 bill transfer shipper1/TWL-77 --to bank1:acme
		bank1    0 bill offer shipper1/TWL-77 --to bank2:second
		bank2    0 credit issue --file doc --number LC-77 --beneficiary bank1:acme --expiry 2099-01-01
		bank1    0 search --customer acme --number 77 => 2 found; shipper1/TWL-77 is active; in favour of bank1:acme
		bank1    0 search --ephemeral --customer acme --number twl => 1 found
		bank2    0 list --due => offer: bill shipper1/TWL-77
		bank1    0 feed --json => "after":[{"bill":{"id":"shipper1/TWL-77"
		auditor1 0 search --customer bank1:acme => 0 found
		auditor1 0 search => 2 found`)
}
