package scenario

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// backUp keeps a copy of one node's data, past which recoverFromBackup makes all writes void.
func (d *desk) backUp() {
	must(0, d.Down())
	must(0, os.CopyFS(d.path("backup"), os.DirFS(d.DataDir("n1"))))
	must(0, d.Up(d.Context()))
}

// recoverFromBackup takes a network that is down. It installs the order in some profiles of the desk's folder too.
func (d *desk) recoverFromBackup(profiles ...string) {
	d.shell("bank1", fmt.Sprintf("rm -r %s %s %s && mv backup %[1]s", d.DataDir("n1"), d.NodeDir("n2"), d.NodeDir("n3")), 0)
	var order struct{ File, Fingerprint string }
	must(0, json.Unmarshal([]byte(d.shell("bank1", "tidewater --json recover --dir "+filepath.Dir(filepath.Dir(d.NodeDir("n1"))), 0)), &order))
	for _, profile := range profiles {
		d.script(fmt.Sprintf("bank1 0 recover install %s --fingerprint %s --as %s", order.File, order.Fingerprint, profile))
	}
	must(0, d.Up(d.Context()))
}

// firstIssue returns the event that has issued a document, as the ledger has it, and the document's name there.
func (d *desk) firstIssue(c *client.Client, kind trade.Kind, number string) (trade.Event, sealing.Name) {
	first := must(c.History(d.Context(), client.Read{}, kind, number, 0, 1)).Events[0]
	e := must(trade.ParseEvent(first.Write))
	if len(e.Issued) > 0 {
		return e, sealing.Name{Kind: kind, ID: e.Issued[0].ID}
	}
	return e, sealing.Name{Kind: kind, ID: e.Document}
}

func TestARecoveryRevivesNoStolenSeedAndNoClearNumbers(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 bill issue --file a --number KEPT --holder bank1:acme --blank
		shipper3 0 bill issue --file a --number CLEAR --holder bank1:acme --blank
		bank1    0 bill certify shipper3/NONE --ref before => had not been issued`)
	d.backUp()
	d.seal("shipper2")
	d.script(`
		shipper1 0 member seal --new-seed
		shipper1 0 bill issue --file b --number VOID --holder bank1:acme --blank
		shipper2 0 bill issue --file b --number PLANTED --holder bank1:acme --blank
		bank1    0 bill show shipper1/VOID`)
	must(0, d.Down())
	d.recoverFromBackup()
	bank := d.client("bank1")
	_, err := bank.Transfer(t.Context(), "shipper2/"+planted, party("bank1:"+planted), client.AtVersion(1), forApproval)
	d.wantNotNow("the filing on a void bill", err, trade.RuleNotFound)
	_, err = bank.Certify(t.Context(), "shipper2/"+planted)
	d.wantNotNow("the certificate of a void bill", err, client.RuleUnreadable)
	_, err = bank.Certify(t.Context(), "shipper2/"+planted, client.WithRef("filed"), forApproval)
	d.wantNotNow("its filing", err, client.RuleUnreadable)
	d.equal("the gateway's answer", d.gateway("bank1")("/v1/bills/certify", "web", map[string]any{"id": "shipper2/" + planted}).Result, "not now")
	d.script(`
		shipper2 3 bill certify shipper2/PLANTED => every member
		insurer1 3 bill certify shipper2/PLANTED --ref seedless => every member
		bank1    0 bill certify shipper3/CLEAR => held by bank1:acme
		bank1    0 bill certify shipper3/NONE --ref before => Already saved; had not been issued
		bank1    0 bill certify shipper3/NONE --ref after --even-if-unreadable => had not been issued
		bank1    0 bill certify shipper3/NONE --ref after => Already saved`)
	for _, node := range d.Nodes() {
		d.equal(node+" has the void number", d.holds(d.NodeDir(node), planted), false)
	}
	d.script(`
		bank1    0 bill show shipper1/KEPT => bank1:acme
		bank1    1 bill show shipper1/VOID
		shipper1 3 bill issue --file b --number VOID --holder bank1:acme --blank => newer keys; member seal
		shipper2 3 bill issue --file b --number FIRST --holder shipper2:acme --blank => the ledger lacks the keys
		shipper1 0 member seal => Saved
		shipper2 0 member seal => Saved
		shipper1 0 bill issue --file c --number VOID --holder bank1:mill --blank
		shipper2 0 bill issue --file b --number FIRST --holder shipper2:acme --blank
		bank1    0 bill show shipper1/VOID => bank1:mill`)
}

// bank2 holds what the recovery makes void, and bank1 gets the next issue of each number. No issuer takes a new seed.
func TestAVoidHolderCannotReadTheNextIssue(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2", "bank3")
	const kept, filed = "bill issue --file a --number KEPT --holder bank1:acme --blank --version 0", "bill replace shipper1/FIRST --file b --number FILED --blank"
	d.script(`
		shipper1 0 member key add checker
		shipper1 0 member key add server
		shipper1 0 member controls --needs-approval bill.accept
		shipper1 0 member seeds --out carrier.seeds
		auditor1 0 member seeds --add carrier.seeds
		shipper1 0 ` + kept + `
		bank3    0 credit issue --file a --number KEPT --beneficiary bank1:acme --expiry 2999-01-01
		shipper1 0 bill issue --file a --number FIRST --holder bank1:acme --blank
		shipper1 0 bill issue --file a --number SECOND --holder bank1:acme --blank
		bank1    0 bill surrender shipper1/FIRST --for amendment
		bank1    0 bill surrender shipper1/SECOND --for amendment
		shipper1 3 ` + filed + ` => filed as instruction`)
	instruction := d.waiting(d.client("shipper1"), "shipper1")[0]
	d.backUp()

	server := must(client.Open(d.path("server"), client.Options{Timeout: time.Minute}))
	defer server.Close()
	post, voidHolder := d.gateway("shipper1"), d.client("bank2")
	numbers := map[string]trade.Kind{"bank3/L": trade.KindCredit}
	d.script("bank3 0 credit issue --file a --number L --beneficiary bank2:rival --expiry 2999-01-01")
	for _, number := range []string{"TYPED", "BULK", "WEB", "PART", "WAITING"} {
		must(server.IssueBill(t.Context(), d.newBill(number, "bank2:rival")))
		numbers["shipper1/"+number] = trade.KindBill
	}
	voidKeys := map[string]sealing.Key{}
	for number, kind := range numbers {
		issue, name := d.firstIssue(voidHolder, kind, number)
		voidKeys[number] = must(d.keyring("bank2").OpenGranted(name, issue.Label, &issue)).Key
	}

	must(0, d.Down())
	waiting, filing := make(chan error, 1), make(chan error, 1) // These two calls begin before their client has the order.
	go func() {
		_, err := server.Replace(t.Context(), []string{"shipper1/SECOND"}, []client.NewBill{d.newBill("PART", "")})
		filing <- err
	}()
	go func() {
		_, err := server.IssueBill(t.Context(), d.newBill("WAITING", "bank1:acme"), client.AtVersion(0))
		waiting <- err
	}()
	d.recoverFromBackup("checker", "server")
	d.equal("the issue that has waited", <-waiting, nil)
	d.wantNotNow("the replacement that has waited", <-filing, client.RuleAwaitingApproval)
	d.write("bulk", `{"file": "b", "number": "BULK", "holder": "bank1:acme", "blank": true}`+"\n"+`{"file": "a", "number": "KEPT", "holder": "bank1:acme", "blank": true}`)
	web := post("/v1/bills/issue", "", map[string]any{"file": map[string]any{"base64": []byte("b")}, "number": "WEB", "holder": "bank1:acme", "blank": true})
	d.equal(web.text, web.Result, "saved")
	d.script(strings.ReplaceAll(`
		shipper1 0 `+kept+` => Already saved
		bank3    0 credit issue --file a --number KEPT --beneficiary bank1:acme --expiry 2999-01-01 => Already saved
		shipper1 3 `+filed+` => filed as instruction; $I
		shipper1 0 instruction approve $I --as checker
		shipper1 0 `+filed+` => Already saved
		bank1    0 bill show shipper1/FILED => bank1:acme`, "$I", instruction))
	d.script(`
		shipper1 0 bill issue --file b --number TYPED --holder bank1:acme --blank
		shipper1 0 bill issue --from bulk => 2 saved (1 of them before)
		bank3    0 credit issue --file b --number L --beneficiary bank1:acme --expiry 2999-01-01
		shipper1 3 bill replace shipper1/SECOND --file c --number PART --blank => filed as instruction
		shipper1 0 instruction approve ` + firstInstruction + ` --as checker
		auditor1 0 bill show shipper1/TYPED => bank1:acme
		auditor1 0 bill show shipper1/KEPT => bank1:acme`)
	holder := d.client("bank1")
	for number, kind := range numbers {
		issue, name := d.firstIssue(holder, kind, number)
		if _, err := sealing.Open(d.Genesis.ID(), kind, name.ID, issue.LabelOf(kind, name.ID), voidKeys[number]); err == nil {
			t.Errorf("the void holder's key opens the next issue of %s", number)
		}
	}
	d.script(`
		bank2 1 bill show shipper1/TYPED
		bank1 0 bill transfer shipper1/TYPED --to bank2:buyer
		bank2 0 bill show shipper1/TYPED => bank2:buyer`)
}
