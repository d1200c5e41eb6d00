package document

import (
	"fmt"
	"math/big"
	"regexp"

	"tidewater.example/tidewater/trade"
)

// Amounts stay off the ledger, which counts in shares of a credit's original amount. Caps and drawings
// are both rounded down. A sum of numbers rounded down is at most their sum rounded down, so drawings
// that stay within the true cap always stay within the ledger's. The price is that each drawing can
// hide less than one billionth of the original amount.

var decimal = regexp.MustCompile(`^[0-9]{1,30}(\.[0-9]{1,18})?$`)

// parseDecimal takes no commas: 1,234 would be a thousand times larger in London than in Hamburg.
func parseDecimal(what, text string) (*big.Rat, error) {
	if !decimal.MatchString(text) {
		return nil, fmt.Errorf("the %s %.50q is not a plain decimal: write it like 537000.50, with no currency, sign or comma", what, text)
	}
	value, _ := new(big.Rat).SetString(text)
	return value, nil
}

// ShareOf converts the amount of a drawing, given the credit's original amount. Both are decimals.
func ShareOf(amount, original string) (trade.Share, error) { return convert(amount, original, "0") }

// CapOf converts a credit's amount plus its tolerance in percent. For an issue, the amount is the
// original amount; for an amendment it is the new total.
func CapOf(amount, original, tolerancePercent string) (trade.Share, error) {
	limit, err := convert(amount, original, tolerancePercent)
	if err == nil && limit == 0 { // clients take a cap of 0 to mean that it stays as it is
		err = fmt.Errorf("%s is less than a billionth of the original amount of %s, which is the least cap", amount, original)
	}
	return limit, err
}

func convert(amount, original, tolerancePercent string) (trade.Share, error) {
	value, err := parseDecimal("amount", amount)
	if err != nil {
		return 0, err
	}
	whole, err := parseDecimal("original amount", original)
	if err != nil {
		return 0, err
	}
	factor, err := parseDecimal("tolerance", tolerancePercent)
	if err != nil {
		return 0, err
	}
	if value.Sign() == 0 || whole.Sign() == 0 {
		return 0, fmt.Errorf("amounts must be above zero, not %s of %s", amount, original)
	}
	factor.Add(factor, big.NewRat(100, 1)).Mul(factor, big.NewRat(int64(trade.Whole), 100))
	value.Mul(value, factor).Quo(value, whole)
	share := new(big.Int).Quo(value.Num(), value.Denom())
	if !share.IsUint64() || share.Uint64() > uint64(trade.MaxShare) {
		return 0, fmt.Errorf("%s is more than %d times the original amount of %s", amount, trade.MaxShare/trade.Whole, original)
	}
	return trade.Share(share.Uint64()), nil
}
