package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/version"
)

// pass has seven of the twelve members vote for a proposal.
func (d *desk) pass(id string) {
	d.Helper()
	for _, member := range strings.Fields("bank1 bank2 bank3 bank4 bank5 shipper1 shipper2") {
		d.shell(member, "tidewater vote "+id+" yes", 0)
	}
	d.shell("bank1", "tidewater proposal --wait "+id, 0)
}

func TestReceiptsNeverReplaceDocuments(t *testing.T) {
	d := newDesk(t)
	const bill = `{"transportDocumentReference": "A1"}`
	d.write("in/A1.json", bill)
	d.write("in/lines.jsonl", `{"file": "A1.json", "blank": true}`)
	result := d.json("shipper1", "bill issue --from in/lines.jsonl --holder bank1 --receipts in", 3)
	d.equal("the document", d.read("in/A1.json"), bill)
	d.equal("its result", result.Results[0]["result"], "saved")

	numbered := fmt.Sprintf("in/%v.json", result.Results[0]["position"])
	d.write(numbered, bill)
	d.shell("bank1", "tidewater bill history shipper1/A1 --receipts in", 2, "is not a receipt")
	d.equal("the other document", d.read(numbered), bill)

	d.write("out/A1.json", "") // as a crash leaves it
	d.script(`
		shipper1 0 bill issue --from in/lines.jsonl --holder bank1 --receipts out
		shipper1 0 bill issue --from in/lines.jsonl --holder bank1 --receipts out
		bank1    0 verify out/A1.json --file in/A1.json`)
}

func TestThePrintedCommandIssuesAVoidBillAgain(t *testing.T) {
	d := newDesk(t)
	d.write("new.pdf", "%PDF")
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number A1 --blank --holder bank1
		bank1    0 bill surrender shipper1/A1 --for amendment
		shipper1 0 bill accept shipper1/A1`)
	leader := d.leader()
	if err := d.Kill(slices.DeleteFunc(d.Nodes(), func(name string) bool { return name == leader })...); err != nil {
		t.Fatal(err)
	}
	repeat := d.json("shipper1", "--timeout 1s bill issue --file new.pdf --number A1 --blank --holder bank1", 3).Repeat
	if err := d.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	repeat = strings.Replace(repeat, "--timeout 1s", "", 1)
	d.equal("it is held to no version that a minority gave", strings.Contains(repeat, "--attempt") && !strings.Contains(repeat, "--version"), true)
	d.shell("shipper1", repeat, 0, `"version":4`) // the copy that got no answer may have been saved
	d.shell("bank1", "tidewater bill history shipper1/A1", 0, "4 of 4 events")
	d.shell("shipper1", repeat, 0, `"version":4`, `"duplicate":true`)
}

func TestASavedWriteIsNotCalledRefusedWhenItsResultCannotBePrinted(t *testing.T) {
	d := newDesk(t)
	d.write("readable", "")
	for _, arguments := range []string{"record put k v", "propose code --add 9.0"} {
		d.shell("bank1", "tidewater "+arguments+" 1<readable", 3, "To repeat it safely", "--ref")
	}
	d.equal("the record", d.json("bank1", "record get k", 0).Value, "v")
}

func TestAFileThatCannotBeReadIsNoVerdict(t *testing.T) {
	newDesk(t).script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank --receipt r.json
		bank1    2 bill show --file missing.json --proof r.json => no such file
		bank1    2 bill show --file samples/bill.json --proof missing.json => no such file
		bank1    2 verify r.json --file samples/ => is a directory
		shipper1 2 bill issue --file missing.json --blank --holder bank1
		shipper1 2 bill issue --from missing.jsonl --holder bank1
		bank1    2 record put k --value-file missing
		bank1    2 propose file missing.json
		bank1    0 verify <(cat r.json) --anchor <(cat r.json) --file <(cat samples/bill.json) => matches
		bank1    0 consistency <(cat r.json) <(cat r.json) => Consistent
		bank1    0 bill show --file samples/bill.json --proof <(cat r.json) => live document`)
}

// The gateway and the browser know no file names, so a name must not decide a verdict.
func TestADocumentVerifiesUnderAnyName(t *testing.T) {
	d := newDesk(t)
	d.write("a.txt", `{"number": "A1",}`)
	d.write("a.json", d.read("a.txt"))
	d.write("b.json", `{"number": "A2",}`)
	d.script(`
		shipper1 1 bill issue --file a.json --number A1 --blank --holder bank1 => line 1
		shipper1 0 bill issue --file a.txt --number A1 --blank --holder bank1 --receipt r.json
		bank1    0 verify r.json --file a.json => matches
		bank1    0 bill show --file a.json --proof r.json => live document
		bank1    1 verify r.json --file b.json => not the document; line 1`)
}

func TestWhatWasTypedIsNotTakenForSomethingElse(t *testing.T) {
	newDesk(t).script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank
		bank1    2 bill transfer shipper1/TWL-2027-000117 --to bank2: => names no customer
		bank1    0 credit issue --file samples/credit.txt --number C --beneficiary shipper2 --expiry 2037-04-30
		bank1    2 credit amend bank1/C --file samples/cover.txt --amount 0.01 --original 20000000 => a billionth
		shipper2 0 credit present bank1/C --drawing d1 --amount 0.01 --original 20000000
		shipper2 0 credit present bank1/C --drawing d2 --percent 10
		bank1    0 credit show bank1/C --after d1 => D2`)
}

// These actions are drafted from the roster, which their own passing changes.
func TestAProposalIsRepeatableAfterTheRosterHasChanged(t *testing.T) {
	d := newDesk(t)
	d.shell("bank1", "tidewater node add n4 --owner insurer3 --dir "+d.Dir, 0)
	d.pass(d.json("bank1", "propose nodes --observer "+d.NodeDir("n4"), 0).Proposal)
	const remove, shorten = "propose member --remove insurer3 --ref a", "propose rules --kind code --lapse 1h --ref b"
	shortening := d.json("bank1", shorten, 0)
	d.pass(d.json("bank1", "propose rules --kind code --count 8", 0).Proposal)
	removal := d.json("bank1", remove, 0)
	d.shell("shipper3", "tidewater vote "+removal.Proposal+" yes", 0) // it needs the 8 votes for code too
	d.pass(removal.Proposal)
	d.equal("the removal", d.json("bank1", remove, 0).Position, removal.Position)
	d.equal("the change of rules", d.json("bank1", shorten, 0).Position, shortening.Position)
	d.script(`
		bank1 1 propose member --remove insurer2 --ref a
		bank1 1 propose rules --kind code --lapse 2h --ref b`)
}

func TestAVoteThatWouldHaltIsNotNowUnlessItIsSaved(t *testing.T) {
	d := newDesk(t)
	d.pass(d.json("bank1", "propose code --add 9.0", 0).Proposal)
	vote := "vote " + d.json("bank1", "propose code --remove "+version.Code, 0).Proposal + " yes"
	first := d.json("bank1", vote+" --anyway", 0)
	d.equal("the repeat", d.json("bank1", vote, 0).Position, first.Position)
	d.shell("bank2", "tidewater --json "+vote, 3, `"result":"not now"`, `"rule":"would-halt"`)
}
