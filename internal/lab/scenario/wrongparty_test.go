package scenario

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/version"
)

func TestNoCommandGivesMoneyOrTitleToTheWrongParty(t *testing.T) {
	d := newDesk(t)
	d.write("amended", "the amended bill")
	d.script(shorthand.Replace(`
		shipper1 0 $BILL owned --holder bank2 --endorsee bank1
		bank2    1 bill surrender shipper1/owned --for amendment
		bank2    0 bill transfer shipper1/owned --to bank1
		bank1    0 bill surrender shipper1/owned --for amendment
		shipper1 0 bill accept shipper1/owned
		shipper1 1 bill issue --file amended --number owned --blank --holder bank3
		shipper1 0 bill issue --file amended --number owned --holder bank1 --endorsee bank1`))
	d.script(shorthand.Replace(`
		bank1    3 credit issue --file samples/credit.txt --beneficiary shipper2 --expiry 2001-01-01 --number stale
		bank1    0 $CREDIT l --nominated bank2
		bank3    0 $CREDIT m
		bank2    1 credit confirm bank1/l
		shipper1 0 $BILL sold --holder shipper2 --blank
		shipper2 0 credit present bank1/l --drawing 1 --percent 10 --bill shipper1/sold
		bank1    0 credit refuse bank1/l --drawing 1
		bank2    1 credit honour bank1/l --drawing 1
		bank1    1 credit honour bank1/l --drawing 1 --percent 11
		bank1    0 credit honour bank1/l --drawing 1 --percent 10
		bank1    0 bill transfer shipper1/sold --to shipper2
		shipper2 1 credit present bank1/l --drawing 2 --percent 10 --bill shipper1/sold => paid
		shipper2 1 credit present bank3/m --drawing 1 --percent 10 --bill shipper1/sold => paid`))
	d.script(shorthand.Replace(`
		shipper2 0 credit present bank1/l --drawing 3 --percent 10
		bank2    0 credit refuse bank1/l --drawing 3
		bank1    0 credit refuse bank1/l --drawing 3`))
}

func TestOneProposalCannotRelabelAReleaseAndRaiseTheRules(t *testing.T) {
	d := newDesk(t)
	d.shell("bank1", fmt.Sprintf("tidewater propose code --remove %[1]s --add %[1]s --supports %[2]d --apply %[2]d", version.Code, governance.MaxApplyVersion+1), 1)
}

func TestASuccessorIssuesInBulkInItsLeaversName(t *testing.T) {
	d := newDesk(t)
	d.write("amended", "the amended bill")
	d.write("lines", `{"file": "amended", "number": "B", "holder": "bank1", "blank": true, "version": 3}`)
	d.script(shorthand.Replace(`
		shipper4 0 $BILL b --holder bank1 --blank
		bank1    0 bill surrender shipper4/b --for amendment
		shipper4 0 bill accept shipper4/b`))
	d.remove("--remove shipper4 --successor shipper4=shipper1")
	d.script(`
		shipper2 3 bill issue --from lines --in-name-of shipper4 => only the successor
		shipper1 0 bill issue --from lines --in-name-of shipper4 --receipts kept => shipper4/B; 1 saved (0 of them before)
		shipper1 0 bill issue --from lines --in-name-of shipper4 => 1 saved (1 of them before)
		bank1    0 verify kept/B.json => in the name of`)
}

func TestExportMendsAFolderThatLacksABundle(t *testing.T) {
	d := newDesk(t)
	d.putTogether(d.client("bank1"), "k", 300, 1)
	d.shell("auditor1", "tidewater export --out ledger && rm ledger/tile/entries/000 && tidewater export --out ledger && tidewater audit ledger", 0, "Valid")
}

func TestHugeFilesOfTheWrongKindGetOneShortError(t *testing.T) {
	d := newDesk(t)
	d.write("list.csv", strings.Repeat("A1,bank1\n", 1_000_000))
	d.shell("shipper1", "tidewater bill issue --from list.csv --holder bank1 2>&1 | wc -l | grep -x ' *[1-3]'", 0)
	d.shell("shipper1", "tidewater record put k v --receipt r.json && truncate -s 3G huge.json && tidewater verify r.json --genesis huge.json 2>&1 | grep -E 'limit|larger'", 0)
}
