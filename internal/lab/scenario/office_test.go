package scenario

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func (d *desk) writeVoyage(name string, bills int) {
	var lines strings.Builder
	for i := range bills {
		fmt.Fprintf(&lines, `{"document": {"transportDocumentReference": "%s-%05d"}, "holder": "bank%d", "blank": true}`+"\n", name, i, 1+i%2)
	}
	d.write(name, lines.String())
}

func TestBulkIssueReportsEachDocument(t *testing.T) {
	d := newDesk(t)
	d.write("in/scan/A1.pdf", "%PDF one")
	d.write("in/scan/a-2.pdf", "%PDF two")
	d.write("in/scan/.hidden", "x")
	d.write("in/bills.csv", "number,holder\nC1,bank1\n")
	d.write("in/lines.jsonl", "\ufeff"+strings.Join([]string{
		`{"transportDocumentReference": "../x", "isToOrder": false, "blank": true}`,
		``,
		`{"file": "scan/A1.pdf", "number": "b1", "holder": "bank2:c1", "consignee": "bank3"}`,
		`{"document": {"other": 1}, "number": "B5"}`,
		`{"file": "scan/A1.pdf", "number": "b2", "holdr": "bank2"}`,
		`{"file": "missing.pdf", "number": "b3"}`,
		`{"transportDocumentReference": "b4",`,
		`{"transportDocumentReference": "B4", "blank": true}`,
	}, "\r\n"))
	for _, duplicates := range []int{0, 2} {
		result := d.json("shipper1", "bill issue --from in/lines.jsonl --holder bank1 --receipts out", 1)
		var lines []string
		for _, r := range result.Results {
			lines = append(lines, fmt.Sprint(r["source"], " ", r["result"]))
		}
		d.equal("results", lines, "[line 1 saved line 3 saved line 4 refused line 5 refused line 6 refused line 7 refused line 8 refused]")
		d.equal("totals", []any{result.Saved, result.Duplicate, result.Refused}, []any{2, duplicates, 5})
	}
	d.equal("receipts", len(must(os.ReadDir(d.path("out")))), 2)
	d.script(`
		bank4    0 bill show --file in/scan/A1.pdf --proof out/B1.json => bank2:c1; consigned to bank3
		shipper1 1 bill issue --from in/scan --holder bank1 --blank => no DCSA transport document; bill plan
		shipper1 2 bill issue --from in/scan --holder bank1 --blank --number-from-name => bill plan
		shipper1 1 bill issue --from in/bills.csv --holder bank1 => takes JSON Lines; line 1
		shipper1 2 bill issue --from in/scan --holder bank1 --receipts in/scan => another folder
		shipper1 0 bill plan --from in/scan --holder bank1 --blank --number-from-name '*.pdf' --out scan.csv => 2 ready
		shipper1 0 bill issue --from scan.csv => shipper1/A1; shipper1/A-2; 2 saved
		shipper1 0 bill issue --from samples/voyage.jsonl --holder bank1 --blank => 3 saved`)
}

// With no majority nothing is saved, and what each command then prints finishes its job exactly once.
func TestPrintedCommandRepeatsSafely(t *testing.T) {
	d := newDesk(t)
	d.writeVoyage("V", 10)
	leader := d.leader()
	followers := slices.DeleteFunc(d.Nodes(), func(name string) bool { return name == leader })
	if err := d.Kill(followers...); err != nil {
		t.Fatal(err)
	}
	var repeats []string
	for _, arguments := range []string{`record put -- "it's" $'-a\\\n\e'`, "bill issue --file samples/bill.json --holder bank1 --blank", "bill issue --from V"} {
		repeats = append(repeats, d.json("shipper1", "--timeout 1s "+arguments, 3).Repeat)
	}
	if err := d.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, repeat := range repeats {
		repeat = strings.Replace(repeat, "--timeout 1s", "", 1)
		d.shell("bank5", repeat, 0)
		d.shell("bank5", repeat+" | grep -E '\"duplicate\":(true|10)'", 0)
	}
	record := d.json("bank1", `record get "it's"`, 0)
	d.equal("the record", []any{record.Value, record.Version}, []any{"-a\\\n\x1b", 1})
}

func TestFeedAndListsHaveNoGapOrRepeatAcrossFailover(t *testing.T) {
	const bills = 3000
	d := newDesk(t)
	d.writeVoyage("A", bills)
	d.writeVoyage("B", 10)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follower := d.command("bank1", "exec tidewater feed --follow --json --cursor cursor")
	lines := bufio.NewScanner(must(follower.StdoutPipe()))
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	defer context.AfterFunc(ctx, func() { _ = follower.Process.Kill() })()
	var fed []uint64
	readUntil := func(count int) {
		for len(fed) < count && lines.Scan() {
			var event struct{ Position uint64 }
			if err := json.Unmarshal(lines.Bytes(), &event); err != nil {
				t.Fatal(err)
			}
			fed = append(fed, event.Position)
		}
	}

	// Every node dies once, the leader first, so whichever one the feed reads from does too.
	issuer := d.command("shipper1", "tidewater bill issue --from A --json >A.json")
	if err := issuer.Start(); err != nil {
		t.Fatal(err)
	}
	leader := d.leader()
	for i, node := range append([]string{leader}, slices.DeleteFunc(d.Nodes(), func(name string) bool { return name == leader })...) {
		readUntil(1 + i*bills/6)
		if err := d.Kill(node); err != nil {
			t.Fatal(err)
		}
		must(d.client("bank1").PutRecord(ctx, node, nil))
		if err := d.Up(ctx); err != nil {
			t.Fatal(err)
		}
	}
	if err := issuer.Wait(); err != nil {
		t.Fatal(err, d.read("A.json"))
	}
	readUntil(bills/2 + 3)
	_ = follower.Process.Signal(os.Interrupt)
	if readUntil(bills); follower.Wait() != nil {
		t.Fatalf("the feed ended with %v after %d events", follower.ProcessState, len(fed))
	}
	d.shell("bank1", fmt.Sprint("tidewater feed done --cursor cursor ", fed[len(fed)-1]), 0)
	d.json("shipper1", "bill issue --from B", 0)
	for _, event := range d.json("bank1", "feed --cursor cursor", 0).Events.([]any) {
		fed = append(fed, uint64(event.(map[string]any)["position"].(float64)))
	}

	// What was fed must be exactly bank1's bills, as its list has them, and its three records.
	var want []uint64
	c := d.client("bank1")
	for query := (client.ListQuery{List: trade.Held, Limit: 400}); ; {
		page := must(c.List(ctx, client.Read{}, query))
		for _, item := range page.Items {
			want = append(want, item.Bill.IssuedAt)
		}
		if query.After = page.Next; page.Next == "" {
			break
		}
	}
	d.equal("bills listed", len(want), bills/2+5)
	for _, node := range d.Nodes() {
		want = append(want, must(c.Record(ctx, client.Read{}, node)).ChangedAt)
	}
	slices.Sort(want)
	d.equal("positions fed", fed, want)
}

func TestAnUnsetVariableSwitchesNothingOff(t *testing.T) {
	d := newDesk(t)
	d.script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank --receipt r.json
		shipper1 2 bill issue --from samples/voyage.jsonl --holder bank1 --endorsee '' => --endorsee is empty
		bank1    2 verify r.json --file '' => --file is empty
		bank1    2 verify r.json --anchor '' => --anchor is empty
		bank1    2 member create new --name bank9 --class '' => --class is empty
		bank1    2 list --timeout 0s => above 0
		bank1    0 list --after '' => 1 listed`)
}

func TestHistoryKeepsTheSaltOfAReceiptThatItRenews(t *testing.T) {
	d := newDesk(t)
	issued := d.json("shipper1", "bill issue --file samples/bill.json --holder bank1 --blank --receipt r.json", 0)
	kept := fmt.Sprintf("kept/%d.json", issued.Position)
	d.write(kept, d.read("r.json"))
	d.shell("bank1", "tidewater bill history shipper1/TWL-2027-000117 --receipts kept", 0)
	d.shell("bank1", "tidewater verify --file samples/bill.json "+kept, 0, "matches")
}
