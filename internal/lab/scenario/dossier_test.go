package scenario

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// web/verifier/test/network.test.ts holds both verifiers to one verdict on forged dossiers. This is about the commands.
func TestADossierTravelsWithItsBill(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("bill.txt", "ten bales")
	d.write("amended.txt", "nine bales")
	d.script(`
		shipper1 0 bill issue --file bill.txt --number B-1 --blank --holder bank1 --receipt issue.json
		shipper1 1 bill dossier --file amended.txt --proof issue.json --out d.json => not the document
		shipper1 2 bill dossier --file bill.txt --proof issue.json --out issue.json => would be lost
		shipper1 0 bill dossier --file bill.txt --proof issue.json --out d.json => held by bank1
		bank1 1 verify d.json --bill shipper1/B-1 --max-age 1h => it has no certification
		bank1 1 verify <(head -c 999 d.json) => not valid JSON
		bank1 3 verify <(iconv -t UTF-16 d.json)
		bank1 2 verify d.json --extract amended.txt => would be lost
		bank1 3 verify d.json --extract copy.txt
		bank1 3 verify d.json --file copy.txt
		bank1 1 verify d.json --file amended.txt => not the one that --file names
		bank1 0 member key add checker
		bank1 0 member key limit 2 --approves all
		bank1 0 member controls --needs-approval bill.transfer
		bank1 3 bill transfer shipper1/B-1 --to bank2
		bank1 0 instruction approve $(tidewater instruction list | grep -o 'bank1/[A-Z0-9]*' | head -1) --as checker
		insurer1 0 bill note shipper1/B-1 --file amended.txt --ref nonce-1 --receipt note.json
		bank2 0 bill dossier --from d.json --ref nonce-1 --out d.json
		bank5 0 verify <(cat d.json) --bill shipper1/B-1 --ref nonce-1 --max-age 1h => Good title; held by bank2; No anchor; approved
		bank5 1 verify d.json --bill shipper1/B-1 --ref nonce-2 => has the reference "nonce-1"
		bank5 1 verify note.json --bill shipper1/B-1 --ref nonce-1 => no certification, but a plain receipt
		bank5 2 verify d.json --max-age 0s
		bank5 2 verify d.json --ref=
		bank2 0 bill surrender shipper1/B-1 --for amendment
		shipper1 0 bill accept shipper1/B-1
		bank2 0 bill dossier --from d.json --ref nonce-1 --out then.json => held by bank2
		bank2 0 bill certify shipper1/B-1 --ref nonce-2 --receipt c.json
		bank5 1 verify c.json --bill shipper1/B-1 --ref nonce-2 --max-age 1h => is void
		bank5 1 verify c.json --bill shipper1/B-1 --ref nonce-1
		bank5 1 verify then.json --bill shipper1/B-1 --ref nonce-1 --max-age 1ms => over 1ms ago
		bank5 1 verify c.json --bill shipper1/B-1 --ref nonce-2 --file bill.txt --salt-from issue.json => no longer live
		shipper1 0 bill issue --file amended.txt --number B-1 --blank --holder bank2 --receipt again.json
		bank2 1 bill dossier --from d.json --certify --out void.json => but it is void
		bank2 2 bill dossier --file amended.txt --proof again.json --out d.json => dossier of another document
		bank2 2 bill dossier --file amended.txt --proof again.json --ref nonce-1 --out new.json => give a new one
		bank5 0 anchor --out anchor.json
		bank5 2 verify d.json --anchor anchor.json => older than the anchor
		bank2 0 bill dossier --file amended.txt --proof again.json --certify --out new.json
		bank5 0 verify new.json --bill shipper1/B-1 --max-age 1h --anchor anchor.json
		auditor1 0 export --out ledger
		bank5 3 verify d.json --anchor anchor.json --ledger ledger => True, but`)
}

// Anyone can put a true document inside fields of their own, in the form of an issuance request.
func TestADossierHoldsOnlyWhatIsProved(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const bill = `{"transportDocumentReference": "B-1", "goods": "sand"}`
	d.write("bill.json", bill)
	d.write("request.json", `{"document": `+bill+`}`)
	d.write("forged.json", `{"TransportDocumentReference": "B-1", "goods": "gold", "document": `+bill+`}`)
	d.script(`
		shipper1 0 bill issue --file bill.json --number B-1 --blank --holder bank1 --receipt issue.json
		shipper1 0 bill dossier --file request.json --proof issue.json --out d.json
		bank1 0 bill dossier --file forged.json --proof issue.json --ref nonce --out d.json
		bank5 3 verify d.json --file bill.json --extract bill.json
		bank5 3 verify d.json --file forged.json => only a part of the file
		bank5 1 verify d.json --file samples/bill.json => not the one that --file names
		bank5 1 verify <(sed "s,\"document\": .*,\"document\": \"$(base64 <forged.json | tr -d '\n')\"," d.json) => not the document
		bank5 0 verify d.json --bill shipper1/b-1 --ref nonce
		bank5 1 verify d.json --bill shipper1/B-2 --ref nonce => it is of bill shipper1/B-1
		bank1 0 bill certify shipper1/B-1 --ref nonce --receipt c.json
		bank5 0 verify c.json --bill shipper1/B-1 --ref nonce => Good title; No anchor
		bank5 1 verify c.json --bill shipper1/B-1 --ref nonce --max-age 1ms => over 1ms ago
		bank5 1 verify issue.json --bill shipper1/B-1 --max-age 1h => is no dossier
		bank5 0 verify issue.json --max-age 1h
		bank5 2 verify d.json --bill B-1
		bank5 2 verify . --bill shipper1/B-1`)
}

func TestAVoidDossierIsKeptAndStaysVoid(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.env = []string{"NET=" + d.Dir}
	d.script(`shipper1 0 bill issue --file samples/bill.json --blank --holder bank1 --receipt issue.json
		shipper1 0 bill show shipper1/TWL-2027-000117 --node n3`)
	must(0, d.Stop("n3"))
	d.script(`
		bank1 0 bill dossier --file samples/bill.json --proof issue.json --ref first --out d.json
		bank1 0 bill transfer shipper1/TWL-2027-000117 --to bank2
		bank1 0 bill dossier --from d.json --ref second --out d.json => an earlier certification
		bank1 0 verify d.at-*.json --bill shipper1/TWL-2027-000117 --ref first => held by bank1`)
	d.shell("bank1", "rm d.at-*.json", 0)
	sent := d.read("d.json")

	must(0, d.Down())
	for _, lost := range []string{"n1", "n2"} {
		for _, path := range append(must(filepath.Glob(filepath.Join(d.Dir, "platform", lost+".*"))), d.NodeDir(lost)) {
			must(0, os.RemoveAll(path))
		}
	}
	d.shell("bank3", "tidewater recover --dir $NET", 0)
	recovered := must(localnet.Open(d.Dir, localnet.Options{Binary: localnettest.Binary(t)}))
	t.Cleanup(func() { must(0, recovered.Down()) })
	d.script(`
		bank3 0 up --dir $NET
		bank3 1 verify d.json --genesis $NET/genesis.json --as $NET/members/bank3 --json => "void":true
		bank3 2 verify d.json --genesis $NET/genesis.json --as $NET/members/bnak3 => is no profile
		bank3 2 verify d.json --genesis $NET/genesis.json --as $NET/members => is no profile
		bank3 2 verify d.json --genesis $NET/genesis.json --as "$UNSET" => is empty
		bank3 0 bill dossier --from d.json --certify --out d.json => held by bank1; That dossier is kept`)
	d.equal("what is kept", d.shell("bank3", "cat d.at-*.json", 0), sent)
}
