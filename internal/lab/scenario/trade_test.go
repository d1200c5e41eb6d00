package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func TestWholeTradeLeavesNoContentOnNodes(t *testing.T) {
	d := newDesk(t)
	d.script(strings.NewReplacer("$B", "shipper1/twl-2027-000117", "$C", "bank1/LC-2027-0042").Replace(`
		bank1    3 credit issue --file samples/credit.txt --number lc-2027-0042 --beneficiary shipper2 --expiry 2001-04-30 => has passed
		bank1    0 credit issue --file samples/credit.txt --number lc-2027-0042 --beneficiary shipper2 --nominated bank2 --confirming bank2 --expiry 2999-04-30 --tolerance 5
		bank1    0 credit amend $C --file samples/credit.txt --expiry 2001-04-30
		shipper2 0 credit accept $C
		bank2    0 credit list --awaiting => credit $C is open; 1 listed
		bank3    1 credit advise $C => only the bank named for it (bank2)
		bank2    0 credit advise $C
		bank2    2 credit confirm $C => name the version
		bank2    0 credit confirm $C --version 4
		bank1    0 credit cancel $C
		shipper2 0 credit reject $C
		shipper1 0 bill issue --file samples/bill.json --holder shipper2 --endorsee shipper2 --receipt issue.json
		bank2    1 bill endorse $B --blank => only its holder; held by shipper2
		shipper2 0 bill endorse $B --blank
		insurer1 0 bill note $B --file samples/cover.txt
		shipper2 0 credit present $C --bill $B --amount 148230.00 --original 148230.00
		shipper2 1 bill transfer $B --to bank3 => locked by drawing
		bank1    0 list --awaiting => is presented
		bank1    0 credit refuse $C
		shipper2 0 list --awaiting => is refused
		bank1    3 credit close $C => every drawing must first be; --version 7
		bank2    1 credit honour $C => only the issuer may honour a late drawing
		bank1    0 credit honour $C
		bank4    0 bill show --file samples/bill.json --proof issue.json --json => "live":true; "holder":"bank1"
		bank1    0 bill pledge $B
		bank1    1 bill surrender $B => and pledged
		bank1    0 credit settle $C
		bank1    0 bill release $B --to bank1:customer-7
		bank1    0 bill surrender $B
		shipper1 0 bill list --awaiting => surrendered-for-delivery
		shipper1 0 bill accept $B
		bank1    0 credit close $C
		auditor1 0 bill show $B --json => "state":"accomplished"; "holder":"bank1:customer-7"
		auditor1 0 credit show $C => closed; settled by bank1, waived, late
		auditor1 1 record put key value => auditor
		bank4    1 bill show --file samples/bill.json --proof issue.json => is accomplished
		bank1    0 list => 0 listed
		bank5    0 bill history $B --receipts history => 9 of 9 events`))
	var events []string
	for _, event := range must(d.client("auditor1").History(t.Context(), client.Read{}, trade.KindBill, "shipper1/TWL-2027-000117", 0, 0)).Events {
		proof := must(receipt.Parse([]byte(d.read(fmt.Sprintf("history/%d.json", event.Position)))))
		events = append(events, must(receipt.Verify(proof, d.Genesis.ID())).Member+" "+event.Name)
	}
	d.equal("history", events, "[shipper1 issue shipper2 endorse insurer1 note shipper2 present bank1 honour bank1 pledge bank1 release bank1 surrender shipper1 accept]")

	bill := must(document.Read(d.path("samples/bill.json")))
	secrets := []string{"Quirino", "QUIRINO", "Nordlicht", "NORDLICHT", "Slackwater", "Morning Ebb", "arabica", "ARABICA", "BRSSZ", "TWLU3054383", "148230,00", "148230.00",
		"Neap Mutual", string(bill.Checksum[:]), bill.Checksum.String(), string(must(receipt.Parse([]byte(d.read("issue.json")))).Salt)}
	if _, err := os.Stat(publishedSamples); err == nil {
		d.script(`shipper3 0 bill issue --holder bank1 --blank --file ` + filepath.Join(publishedSamples, "dcsa-td-dry.json") + ` => shipper3/62CD536BA8D34C469AFD
			shipper3 1 bill issue --holder bank1 --blank --file ` + filepath.Join(publishedSamples, "dcsa-issuance-request.json") + ` => has used version 0`)
		secrets = append(secrets, "DCSA CTK", "Shoes - black", "Mediterranean Shipping", "You agree that this transport document")
	}
	if err := d.Stop(d.Nodes()...); err != nil {
		t.Fatal(err)
	}
	for _, node := range d.Nodes() {
		sawNumber := false
		err := filepath.WalkDir(d.NodeDir(node), func(path string, file fs.DirEntry, err error) error {
			if err != nil || file.IsDir() {
				return err
			}
			content := bytes.TrimRight(must(os.ReadFile(path)), "\x00")
			sawNumber = sawNumber || bytes.Contains(content, []byte("TWL-2027-000117"))
			if i := slices.IndexFunc(secrets, func(secret string) bool { return bytes.Contains(content, []byte(secret)) }); i >= 0 {
				t.Errorf("%s holds %q", path, secrets[i])
			}
			return nil
		})
		if err != nil || !sawNumber {
			t.Errorf("the search of %s did not find even the bill's number, which is public: %v", node, err)
		}
	}
}

func TestIssueIsRepeatableAndVoidIsReported(t *testing.T) {
	d := newDesk(t)
	original := d.read("samples/bill.json")
	d.write("windows.json", "\ufeff"+strings.ReplaceAll(original, "\n", "\r\n"))
	d.write("amended.json", strings.Replace(original, "320 bags", "319 bags", 1))
	d.write("twice.json", strings.Replace(original, `"isElectronic"`, `"isToOrder"`, 1))
	d.write("bill.pdf", "%PDF-1.7\r\n\xe2\xe3\xcf\xd3")
	// A second client of the member has its own folder and writer key, and the same salt secret.
	d.shell("shipper1", "tidewater member key add second", 0)
	d.script(strings.ReplaceAll(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank --receipt first.json => Saved
		shipper1 0 bill issue --file windows.json --blank --holder bank1 --receipt again.json --as second => Already saved
		shipper1 1 bill issue --file amended.json --blank --holder bank1 => is active
		shipper1 1 bill issue --file bill.pdf --number ' twl-2027-000117' --blank --holder bank1 => is active
		shipper1 1 bill issue --file bill.pdf --number 'TWL-2027-ООО117' --blank --holder bank1 => U+041E
		shipper1 1 bill issue --file samples/bill.json --number OTHER --holder bank1 --blank => transportDocumentReference
		shipper1 1 bill issue --file samples/bill.json --holder bank1 --consignee bank2 => is to order
		shipper1 1 bill issue --file twice.json --blank --holder bank1 => line 6: duplicate key "isToOrder"
		shipper1 2 bill issue --file bill.pdf --blank --holder bank1 => --number
		shipper1 2 bill issue --file bill.pdf --number P1 --blank --holder bank1 --receipt bill.pdf => would replace
		shipper1 0 bill issue --file bill.pdf --number P1 --blank --holder bank1 --receipt pdf.json
		bank2    0 bill show --file bill.pdf --proof pdf.json => live
		bank2    0 bill show --file windows.json --proof first.json => live; bank1
		bank2    1 bill show --file amended.json --proof first.json => not the document
		bank1    2 bill endorse $B --to '' => --to is empty
		bank1    2 bill transfer $B --to bank2 --ref r => --version
		bank1    0 bill surrender $B --for amendment
		shipper1 0 bill reject $B
		bank1    0 bill transfer $B --to bank3
		shipper1 0 bill reject $B --version 2 => Already saved
		bank3    0 bill surrender $B --for amendment
		shipper1 0 bill accept $B
		bank2    1 bill show --file samples/bill.json --proof first.json --json => "state":"void"
		shipper1 2 bill issue --file samples/bill.json --holder bank1 --blank => is now void
		shipper1 1 bill issue --file amended.json --blank --holder bank4 => only to the party that surrendered it
		shipper1 0 bill issue --file amended.json --blank --holder bank3 --receipt amended-receipt.json => Saved
		shipper1 0 bill issue --file amended.json --blank --holder bank3 --as second => Already saved
		bank2    1 bill show --file samples/bill.json --proof first.json => is void; Another document
		bank2    0 bill show --file amended.json --proof amended-receipt.json => live; bank3
		bank2    0 bill history $B => 7 of 7 events`, "$B", "shipper1/TWL-2027-000117"))
	first, again := must(receipt.Parse([]byte(d.read("first.json")))), must(receipt.Parse([]byte(d.read("again.json"))))
	d.equal("the repeat's receipt", []any{again.Position, again.Entry, again.Salt}, []any{first.Position, first.Entry, first.Salt})
}

func TestDrawingsAmendmentsAndRecords(t *testing.T) {
	d := newDesk(t)
	d.write("bytes", "\x00\xff\x1b[2J")
	d.write("large", strings.Repeat("x", trade.MaxValueSize+1))
	d.script(`
		bank1    0 credit issue --file samples/credit.txt --number L --beneficiary shipper2 --expiry 2999-01-01
		shipper2 2 credit present bank1/L --amount 1,000 --original 3000 => no currency, sign or comma
		shipper2 0 credit present bank1/L --drawing a --amount 1000.01 --original 3000.01
		shipper2 0 credit present bank1/L --drawing b --amount 1000 --original 3000.01
		shipper2 0 credit present bank1/L --drawing c --amount 1000 --original 3000.01
		shipper2 0 credit present bank1/L --drawing d --amount 0.01 --original 3000.01
		shipper2 0 credit present bank1/L --drawing e --percent 50
		bank1    2 credit honour bank1/L => say which drawing
		bank1    0 credit honour bank1/L --drawing a
		bank1    0 credit honour bank1/L --drawing b
		bank1    0 credit honour bank1/L --drawing c
		bank1    3 credit honour bank1/L --drawing d --ref cent => would pass the cap
		shipper2 0 credit withdraw bank1/L --drawing e
		bank1    0 credit amend bank1/L --file samples/cover.txt --amount 3000.02 --original 3000.01
		bank1    3 credit honour bank1/L --drawing d --ref cent => an amendment pending
		shipper2 0 credit accept bank1/L
		bank1    0 credit honour bank1/L --drawing d --ref cent
		bank1    0 credit amend bank1/L --file samples/credit.txt --expiry 2998-01-01
		shipper2 0 credit accept bank1/L
		bank1    0 credit amend bank1/L --file samples/cover.txt --amount 3000.02 --original 3000.01 --version 1 => Already saved
		bank1    0 credit note bank1/L --file samples/cover.txt
		bank1    0 credit show bank1/L --limit 2 => --after=B
		bank1    0 credit show bank1/L --after B => withdrawn
		bank1    0 record put mine one --version 0
		bank1    0 record put mine two --ref r
		bank1    1 record put mine three --ref r => has used
		bank1    1 record put mine three --version 1 => is at version 2
		bank2    1 record put mine three => only its creator
		bank2    0 record get mine --stale --node n2 --json => "value":"two"
		bank1    0 record put ours --value-file bytes --shared
		bank2    0 record get ours --out copy --json => "value_base64":"AP8bWzJK"
		bank2    0 record put ours $'\e[2J'
		bank3    0 record get ours --json => \u001b[2J
		bank3    1 record put ours --value-file large => limit of 64000
		bank3    0 record history ours => 2 of 2 events`)
	d.equal("a record's bytes", d.read("copy"), d.read("bytes"))
}

type dcsaParty struct {
	IdentifyingCodes []struct{ PartyCode string }
	RepresentedParty *dcsaParty
}

// The chains name companies, here cast as members in order of appearance. One that acts on behalf of
// another holds for a customer, whose party code is the reference.
func TestPublishedEndorsementChains(t *testing.T) {
	if _, err := os.Stat(publishedSamples); err != nil {
		t.Skip("the published samples are not beside this checkout")
	}
	d := newDesk(t)
	for _, name := range []string{"dcsa-chain-straight.json", "dcsa-chain-on-behalf-of.json"} {
		var chains []struct {
			TransportDocumentReference string
			EndorsementChain           []struct {
				ActionCode       string
				Actor, Recipient dcsaParty
			}
		}
		path := filepath.Join(publishedSamples, name)
		if err := json.Unmarshal(must(os.ReadFile(path)), &chains); err != nil {
			t.Fatal(err)
		}
		var seen []string
		cast := func(p dcsaParty) trade.Party {
			code := p.IdentifyingCodes[0].PartyCode
			if !slices.Contains(seen, code) {
				seen = append(seen, code)
			}
			member := trade.Party{Member: fmt.Sprint("shipper", 1+slices.Index(seen, code))}
			if p.RepresentedParty != nil {
				member.Customer = p.RepresentedParty.IdentifyingCodes[0].PartyCode
			}
			return member
		}
		links, number := chains[0].EndorsementChain, chains[0].TransportDocumentReference
		slices.Reverse(links)
		id, consignee := cast(links[0].Actor).Member+"/"+number, cast(links[len(links)-2].Actor)
		var actors []string
		for _, link := range links {
			actor := cast(link.Actor).Member
			actors = append(actors, actor)
			switch link.ActionCode {
			case "ISSUE":
				d.shell(actor, fmt.Sprint("tidewater bill issue --file samples/cover.txt --number ", number, " --holder ", cast(link.Recipient), " --consignee ", consignee), 0)
			case "TRANSFER":
				d.shell(actor, "tidewater bill surrender "+id, 1, "consignee")
				d.shell(actor, fmt.Sprint("tidewater bill transfer ", id, " --to ", cast(link.Recipient)), 0)
			case "SURRENDER_FOR_DELIVERY":
				d.shell(actor, "tidewater bill surrender --for delivery "+id, 0)
			case "SURRENDERED":
				d.shell(actor, "tidewater bill accept "+id, 0)
			default:
				t.Fatalf("%s: unknown action %s", name, link.ActionCode)
			}
		}
		end := d.json("bank1", "bill show "+id, 0)
		d.equal(name, []any{end.State, end.Holder, end.Version}, []any{"accomplished", consignee, len(links)})
		var authors []string
		for _, event := range must(d.client("bank1").History(t.Context(), client.Read{}, trade.KindBill, id, 0, 0)).Events {
			authors = append(authors, event.Member)
		}
		d.equal(name, authors, actors)
	}
}
