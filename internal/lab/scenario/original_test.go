package scenario

import (
	"strings"
	"testing"
)

// An MT700 that amends a credit has its number too, and only the issuer's salt tells it from that of the issue.
func TestARestatedCreditIsNotPaidTwice(t *testing.T) {
	d := newDesk(t)
	d.write("doubled", strings.ReplaceAll(d.read("samples/mt700.txt"), "148230,", "296460,"))
	d.script(swiftShorthand.Replace(`
		bank1    0 $ISSUE samples/mt700.txt
		shipper2 0 credit present $C --ref early --drawing EARLY --amount 14823 $FROM => 10%
		bank1    2 credit amend $C --file doubled --original-from doubled => not the file with which
		bank1    0 credit amend $C --file doubled $FROM
		shipper2 2 credit present $C --amount 14823 --original-from doubled => has had an amendment
		shipper2 0 credit accept $C
		shipper2 2 credit present $C --amount 296460 --original-from doubled => has had an amendment
		shipper2 0 credit present $C --ref early --drawing EARLY --amount 14823 $FROM => Already saved
		shipper2 0 credit present $C --drawing ALL --amount 296460 --original 148230 => 200%
		bank1    2 credit honour $C --drawing EARLY --amount 29646 --original-from doubled => not the file with which
		bank1    0 credit honour $C --drawing ALL --amount 296460 $FROM`))
}

func TestAPercentageIsNotAddedToMoney(t *testing.T) {
	d := newDesk(t)
	d.write("more", strings.ReplaceAll(d.read("samples/mt707.txt"), "USD14823,", "USD1000,"))
	d.write("wider", strings.ReplaceAll(d.read("samples/mt707.txt"), ":32B:USD14823,00", ":39A:10/10"))
	d.script(swiftShorthand.Replace(`
		bank1 0 $ISSUE samples/mt700.txt
		bank1 1 credit amend $C --file more --percent 1100 => a percentage cannot be checked
		bank1 0 credit amend $C --file wider --percent 100 => 110%`))
}

func TestAnMT707IsAppliedOnce(t *testing.T) {
	d := newDesk(t)
	first := d.read("samples/mt707.txt")
	d.write("copy", first+"\n")
	d.write("ninth", strings.ReplaceAll(first, ":26E:1", ":26E:09"))
	d.script(swiftShorthand.Replace(`
		bank1    0 $ISSUE samples/mt700.txt
		bank1    0 credit amend $C --file samples/mt707.txt $FROM
		shipper2 0 credit reject $C
		bank1    0 credit amend $C --file samples/mt707.txt $FROM
		shipper2 0 credit accept $C
		bank1    1 credit amend $C --file samples/mt707.txt $FROM --amount 177876 --tolerance 5 => has already amended
		bank1    1 credit amend $C --file copy $FROM --amount 177876 --tolerance 5 => field 26E
		bank1    0 credit amend $C --file samples/mt707.txt $FROM --version 3 => Already saved
		bank1    0 credit amend $C --file ninth $FROM --amount 177876 --tolerance 5
		shipper2 0 credit accept $C
		bank1    1 credit amend $C --file ninth $FROM --amount 192699 --tolerance 5 => has already amended
		shipper2 0 credit show $C => the cap is 126%`))
}
