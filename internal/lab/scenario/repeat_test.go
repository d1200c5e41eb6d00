package scenario

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func TestTheSDKRefusesNoHonourThatIsOrWillBeSaved(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	bank, seller := d.client("bank1"), d.client("shipper1")
	_, err := bank.Honour(ctx, "bank1/L", "", client.WithRef("pay-1"))
	d.equal("before the credit", client.ResultOf(err), client.NotNow)
	must(bank.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: party("shipper1")}, client.Terms{File: someFile, Expiry: trade.MaxExpiry}))
	present := func(number string) {
		must(seller.Present(ctx, "bank1/L", client.Presentation{Drawing: number, Share: trade.Whole / 4}))
	}
	_, err = bank.Honour(ctx, "bank1/L", "", client.WithRef("pay-1"))
	d.equal("before any drawing", client.ResultOf(err), client.NotNow)
	present("D1")
	first := must(bank.Honour(ctx, "bank1/L", "", client.WithRef("pay-1")))
	present("D2")
	again := must(bank.Honour(ctx, "bank1/L", "", client.WithRef("pay-1")))
	d.equal("the repeat", []any{again.Position, again.Event.Drawing}, []any{first.Position, "D1"})

	_, err = bank.Honour(ctx, "bank1/L", "D3", client.WithRef("pay-3"))
	d.equal("before its drawing", client.ResultOf(err), client.NotNow)
	present("D3")
	must(bank.Honour(ctx, "bank1/L", "D3", client.WithRef("pay-3")))
}

func TestThePrintedCommandPicksNoNewVersion(t *testing.T) {
	t.Run("clear", func(t *testing.T) { printedCommandsPickNoNewVersion(newDesk(t)) })
	t.Run("sealed", func(t *testing.T) {
		printedCommandsPickNoNewVersion(newDeskOn(t, localnet.Options{Nodes: 3, Sealed: true}))
	})
}

func printedCommandsPickNoNewVersion(d *desk) {
	draw := d.json("bank1", "credit present bank3/L --percent 40", 3).Repeat
	transfer := d.json("bank1", "bill transfer shipper1/B --to bank2", 3).Repeat
	d.shell("shipper1", "tidewater bill issue --file samples/cover.txt --number B --blank --holder bank1", 0)
	present := d.json("bank1", "credit present bank3/L --bill shipper1/B --percent 5", 3).Repeat
	d.shell("bank1", transfer, 0, `"duplicate":false`)
	d.script(`
		bank2 0 bill transfer shipper1/B --to bank1
		bank3 0 credit issue --file samples/credit.txt --number L --beneficiary bank1 --expiry 2999-01-01`)
	d.shell("bank1", transfer, 0, `"duplicate":true`)
	d.shell("bank1", present, 1, "builds on version 1")
	d.shell("bank1", draw, 0, `"duplicate":false`)
	d.shell("bank1", draw, 0, `"duplicate":true`)
}

func TestRepeatsOfACallThatReadNothingAgreeOnAVersion(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number A --blank --holder bank1
		shipper1 0 bill issue --file samples/cover.txt --number B --blank --holder bank1`)
	bank := d.client("bank1")
	d.equal("stopping", d.Stop(d.Nodes()...), nil)
	command := strings.Replace(d.json("bank1", "--timeout 300ms bill transfer shipper1/A --to bank2", 3).Repeat, "--timeout 300ms", "", 1)
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err := bank.Transfer(brief, "shipper1/B", party("bank2"))
	failed, _ := errors.AsType[*client.ActionError](err)
	d.equal("starting", d.Up(ctx), nil)

	d.shell("bank1", command, 0, `"duplicate":false`)
	first := must(bank.Do(ctx, failed.Again))
	d.script(`
		bank2 0 bill transfer shipper1/A --to bank1
		bank2 0 bill transfer shipper1/B --to bank1`)
	d.shell("bank1", command, 0, `"duplicate":true`)
	d.equal("the SDK's repeat", must(bank.Do(ctx, failed.Again)).Position, first.Position)
}

func TestABulkRerunIssuesNothingThatItRefused(t *testing.T) {
	d := newDesk(t)
	d.write("a.pdf", "the true bill")
	d.write("b.pdf", "another bill, misnumbered")
	const first, second = `{"file": "a.pdf", "number": "A1", "holder": "bank1", "blank": true}`, `{"file": "b.pdf", "number": "A1", "holder": "bank1", "blank": true}`
	d.write("true.jsonl", first)
	d.write("first.jsonl", first+"\n"+second)
	d.write("second.jsonl", second)
	d.script(`
		shipper1 1 bill issue --from first.jsonl => 0 saved; 2 refused
		shipper1 0 bill issue --from true.jsonl
		shipper1 1 bill issue --from first.jsonl => 1 saved; 1 refused
		shipper1 1 bill issue --from second.jsonl
		bank1    0 bill surrender shipper1/A1 --for amendment
		shipper1 0 bill accept shipper1/A1
		shipper1 1 bill issue --from first.jsonl --json => "void":true
		shipper1 1 bill issue --from second.jsonl
		bank1    0 bill show shipper1/A1 --json => "state":"void"`)
}

func TestAVoidBillsOwnDocumentIsNotCalledIssued(t *testing.T) {
	newDesk(t).script(strings.ReplaceAll(`
		shipper1 0 $ISSUE
		bank1    0 bill surrender shipper1/A1 --for amendment
		shipper1 0 bill accept shipper1/A1
		shipper1 2 $ISSUE => is now void; version 3 to issue it again
		shipper1 0 $ISSUE --version 0 => Void, and not issued again
		shipper1 0 $ISSUE --version 3 => Saved
		shipper1 0 $ISSUE => Already saved
		bank1    0 bill show shipper1/A1 --json => "state":"active"; "version":4`, "$ISSUE", "bill issue --file samples/cover.txt --number A1 --blank --holder bank1"))
}

func TestARefusedRequestIsNeverSaved(t *testing.T) {
	type object = map[string]any
	d := newDesk(t)
	carrier, seller, bank := d.gateway("shipper1"), d.gateway("shipper2"), d.gateway("bank1")
	is := func(want string, r reply) reply {
		t.Helper()
		d.equal(r.text, r.Result, want)
		return r
	}
	file := func(text string) object { return object{"base64": []byte(text)} }
	d.shell("bank1", "tidewater credit issue --file samples/credit.txt --number L --beneficiary shipper2 --expiry 2999-01-01 --tolerance 10", 0)
	issue := is("saved", carrier("/v1/bills/issue", "", object{"blank": true, "file": file("the true bill"), "number": "B", "holder": "shipper3"}))
	mistake := is("refused", carrier("/v1/bills/issue", "", object{"blank": true, "file": file("misnumbered"), "number": "B", "holder": "shipper3"}))
	d.script(`
		shipper3 0 bill surrender shipper1/B --for amendment
		shipper1 0 bill accept shipper1/B`)
	is("refused", mistake.again())
	d.equal("the void bill's issue says so", strings.Contains(is("saved", issue.again()).text, "Void:true"), true)
	is("saved", carrier("/v1/bills/issue", "", object{"blank": true, "file": file("amended"), "number": "B", "holder": "shipper3", "version": 3}))

	present := object{"id": "bank1/L", "bills": []string{"shipper1/B"}, "percent": "50", "drawing": "D"}
	open := is("not now", seller("/v1/credits/present", "open", present))
	is("refused", carrier("/v1/credits/present", "stranger", present))
	pinned := is("refused", seller("/v1/credits/present", "pinned", object{"id": "bank1/L", "bills": []string{"shipper1/B"}, "bill_versions": []int{4}, "percent": "50"}))
	d.shell("shipper3", "tidewater bill transfer shipper1/B --to shipper2", 0)
	is("refused", pinned.again())
	is("saved", open.again())

	is("refused", bank("/v1/credits/honour", "pay", object{"id": "bank1/L", "drawing": "D", "percent": "5"}))
	is("saved", bank("/v1/credits/honour", "pay", object{"id": "bank1/L", "drawing": "D", "amount": "100", "original": "200"}))
	is("saved", bank("/v1/credits/amend", "", object{"id": "bank1/L", "version": 1, "file": file("more"), "percent": "105"}))
	d.shell("bank1", "tidewater credit show bank1/L", 0, "a cap of 115.5%")
}

func TestHonourAndAmendMeanTheAmountsThatTheyState(t *testing.T) {
	newDesk(t).script(strings.ReplaceAll(`
		bank1    0 credit issue --file samples/credit.txt --number L --beneficiary shipper2 --expiry 2990-01-01 --tolerance 10
		shipper2 0 credit present bank1/L --amount 1000 --original 3000
		bank1    1 credit honour bank1/L --amount 100 --original 3000 => expected is 3.3333333%; for 33.3333333%
		bank1    1 credit honour bank1/L --amount 0.000001 --original 3000 => expected is 0%
		bank1    0 credit honour bank1/L --amount 1000 --original 3000
		bank1    0 $AMEND --percent 300 --tolerance 0 --expiry 2995-01-01
		shipper2 0 credit reject bank1/L
		bank1    0 $AMEND --amount 3150 --original 3000 => a cap of 115.5%; 2990-01-01
		shipper2 0 credit accept bank1/L
		bank1    1 $AMEND --percent 120 => give the tolerance
		bank1    0 $AMEND --percent 120 --tolerance 10 --expiry 2991-01-01 => a cap of 132%
		shipper2 0 credit accept bank1/L
		bank1    0 $AMEND --amount 3150 --original 3000 --version 3 => Already saved
		bank1    1 $AMEND --percent 120 --tolerance 10 --version 5 => has used version 5
		bank1    1 $AMEND --expiry 2991-01-01 --version 5 => has used version 5`, "$AMEND", "credit amend bank1/L --file samples/cover.txt"))
}

// heldConn holds up the first large write after hold is set. Reads and pings are small, and a signed request is not.
type heldConn struct {
	net.Conn
	hold *atomic.Pointer[func()]
}

func (c heldConn) Write(b []byte) (int, error) {
	if len(b) > 140 {
		if meanwhile := c.hold.Swap(nil); meanwhile != nil {
			(*meanwhile)()
		}
	}
	return c.Conn.Write(b)
}

func TestAnAmendmentKeepsTheTermsOfItsVersion(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	seller := d.client("shipper1")
	var hold atomic.Pointer[func()]
	bank := must(client.Open(d.Profile("bank1"), client.Options{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return heldConn{conn, &hold}, err
	}}))
	defer bank.Close()
	must(bank.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: party("shipper1")}, client.Terms{File: someFile, Expiry: trade.MaxExpiry - 1}))
	must(bank.Amend(ctx, "bank1/L", client.Terms{File: someFile, Expiry: trade.MaxExpiry}))
	for _, node := range d.Nodes() { // so that no handshake is taken for the write
		must(bank.Credit(ctx, client.Read{Node: node}, "bank1/L"))
	}

	// The next amendment, of the cap alone, builds on the acceptance, which commits if it sets out.
	accept := sync.OnceFunc(func() { must(seller.AcceptAmendment(ctx, "bank1/L", client.AtVersion(2))) })
	hold.Store(&accept)
	raise := client.Terms{File: someFile, Cap: 2 * trade.Whole}
	if _, err := bank.Amend(ctx, "bank1/L", raise, client.AtVersion(3)); err != nil {
		d.equal("ahead of its version", client.ResultOf(err), client.NotNow)
	}
	accept()
	d.equal("the expiry", must(bank.Amend(ctx, "bank1/L", raise, client.AtVersion(3))).Event.Expiry, trade.MaxExpiry)
}

func TestAChangeOfKeyRefusesNoValidWrite(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	old := d.client("bank1")
	profile := *old.Profile()
	profile.Dir, profile.WriterKey = "", sig.GenerateKey()
	var err error
	profile.WriterKeyNumber, _, err = old.AddWriterKey(ctx, profile.WriterKey)
	d.equal("adding a key", err, nil)
	fresh := must(client.New(&profile, old.Genesis(), client.Options{}))
	defer fresh.Close()

	var writers, busy sync.WaitGroup
	for writer := range 64 {
		busy.Add(1)
		writers.Go(func() {
			time.Sleep(time.Duration(writer) * 300 * time.Microsecond)
			for i := 0; ; i++ {
				key := fmt.Sprint(writer, "/", i)
				_, err := old.PutRecord(ctx, key, nil, client.WithRef(key))
				if i == 0 {
					busy.Done()
				}
				if err == nil {
					continue
				}
				if _, again := fresh.PutRecord(ctx, key, nil, client.WithRef(key)); again != nil || client.ResultOf(err) == client.Refused {
					t.Errorf("under the old key: %v; under the new one: %v", err, again)
				}
				return
			}
		})
	}
	busy.Wait()
	must(fresh.RevokeWriterKey(ctx, old.Profile().WriterKeyNumber))
	writers.Wait()
}
