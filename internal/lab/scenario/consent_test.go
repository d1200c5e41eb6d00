package scenario

import "testing"

func TestNoDefaultConsentsToTermsThatHaveReplacedOthers(t *testing.T) {
	t.Parallel()
	newDesk(t).script(`
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank1 --blank
		bank1    0 bill offer shipper1/B --to bank3
		bank1    0 bill retract shipper1/B
		bank1    0 bill offer shipper1/B --to bank2
		bank2    0 bill take shipper1/B
		bank2    0 bill offer shipper1/B --to bank3
		bank2    0 bill retract shipper1/B
		bank2    0 bill offer shipper1/B --to bank3 --against-payment
		bank3    2 bill take shipper1/B --json => terms-changed
		bank3    0 bill take shipper1/B --version 8
		shipper1 0 bill issue --file samples/cover.txt --number D --holder shipper2 --blank
		shipper2 0 bill offer shipper1/D --to bank3
		shipper2 0 bill retract shipper1/D
		shipper2 0 bill transfer shipper1/D --to bank1
		bank1    0 bill offer shipper1/D --to bank3 --against-payment
		bank3    2 bill take shipper1/D => name the version
		bank1    0 credit issue --file samples/credit.txt --number C --beneficiary shipper2 --confirming bank2 --expiry 2999-04-30
		bank2    0 credit confirm bank1/C
		bank1    0 credit amend bank1/C --file samples/credit.txt --expiry 2999-05-30
		bank2    0 credit reject bank1/C
		bank1    0 credit cancel bank1/C
		bank2    0 credit accept bank1/C
		shipper2 2 credit accept bank1/C => name the version
		shipper2 0 credit show bank1/C => its cancellation, accepted by the confirmer
		shipper2 0 credit accept bank1/C --version 6
		bank1    0 credit issue --file samples/credit.txt --number E --beneficiary shipper2 --confirming bank2 --expiry 2999-04-30
		bank1    0 credit amend bank1/E --file samples/credit.txt --expiry 2999-05-30
		bank2    0 credit confirm bank1/E --version 2
		shipper2 0 credit reject bank1/E
		bank1    0 credit amend bank1/E --file samples/credit.txt --percent 500
		bank2    2 credit accept bank1/E => name the version`)
}
