package document

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// This file holds a write to the terms of its MT700 or MT707. A term that is not given is taken from the message, and one that differs is refused.

// ErrTermNeeded means that a caller must give a term, since the file does not.
var ErrTermNeeded = errors.New("must be given")

// IssueTerms returns the number and terms with which a file opens a credit. given has 0 for what the caller leaves to the file.
func (d *Document) IssueTerms(number string, given trade.CreditTerms) (string, trade.CreditTerms, error) {
	c := d.Credit
	switch {
	case c == nil && number == "":
		return number, given, fmt.Errorf("the file is no MT700, so the credit's number %w", ErrTermNeeded)
	case c == nil && given.Expiry == 0:
		return number, given, fmt.Errorf("the file is no MT700, so the credit's expiry %w", ErrTermNeeded)
	case c == nil:
		given.Cap = cmp.Or(given.Cap, trade.Whole)
		return number, given, nil
	case c.Fault != nil:
		return number, given, c.Fault
	case c.Amendment:
		return number, given, errors.New("the file is an MT707, which amends a credit and opens none")
	}
	number = cmp.Or(number, c.Numbers[0])
	expiry, late := c.expiryFor(given.Expiry)
	var tolerance string
	if given.Cap != 0 {
		tolerance = percentOver(given.Cap)
	}
	tolerance, wide := c.toleranceFor(tolerance)
	if err := inOneLine(c.checkNumber(number), late, wide); err != nil {
		return number, given, err
	}
	limit, err := CapOf("100", "100", tolerance)
	return number, trade.CreditTerms{Expiry: expiry, Cap: limit}, err
}

// percentOver returns the tolerance of a cap whose amount is the original one.
func percentOver(limit trade.Share) string {
	if limit < trade.Whole {
		return "-" + strings.TrimSuffix((trade.Whole-limit).String(), "%")
	}
	return strings.TrimSuffix((limit - trade.Whole).String(), "%")
}

// inOneLine joins errors, so that a clerk learns of every wrong term at once.
func inOneLine(all ...error) (joined error) {
	for _, err := range all {
		if joined == nil {
			joined = err
		} else if err != nil {
			joined = fmt.Errorf("%w; %w", joined, err)
		}
	}
	return joined
}

func (c *CreditMessage) checkNumber(number string) error {
	if normal, _ := trade.NormalizeNumber(number); !slices.Contains(c.Numbers, normal) {
		return fmt.Errorf("the credit's number is %.100q, but field 20 of the %s has %q", number, c.Name(), c.Numbers[0])
	}
	return nil
}

// expiryFor takes the end of the message's day in UTC, unless a time is given. A credit expires at a place, so that time may be any
// from the day's beginning in UTC until the day has ended everywhere.
func (c *CreditMessage) expiryFor(given entry.Time) (entry.Time, error) {
	if c.Expiry == "" {
		return given, nil
	}
	end, err := trade.ParseExpiry(c.Expiry)
	const hour = entry.Time(time.Hour / time.Millisecond)
	if given != 0 && (given <= end-24*hour || given > end+12*hour) {
		return given, fmt.Errorf("the expiry is given as %v, but field 31D of the %s has %s", given, c.Name(), c.Expiry)
	}
	return cmp.Or(given, end), err
}

// toleranceFor returns "" if an amendment leaves the tolerance as it is, and none is given.
func (c *CreditMessage) toleranceFor(given string) (string, error) {
	switch order := compareDecimals(given, c.Tolerance); {
	case given == "" && c.hasToleranceInWords():
		return "", fmt.Errorf("the %s has no field 39A, and its field %s may allow a tolerance in words, so the tolerance %w, even if it is 0", c.Name(), c.AllowsMore, ErrTermNeeded)
	case given == "" || c.Tolerance == "" || order == 0 || order > 0 && c.AllowsMore != "":
		return cmp.Or(given, c.Tolerance), nil
	}
	return "", fmt.Errorf("the tolerance is given as %.40s%%, but by field 39A the %s allows %s%%", given, c.Name(), c.Tolerance)
}

func (c *CreditMessage) hasToleranceInWords() bool {
	return c.Tolerance == "" && c.AllowsMore != "" && c.AllowsMore != "39C"
}

// ratOf returns a plain decimal's value, and 0 for "".
func ratOf(text string) *big.Rat {
	if value, err := parseDecimal("", strings.TrimPrefix(text, "-")); err == nil && text[0] == '-' {
		return value.Neg(value)
	} else if err == nil {
		return value
	}
	return new(big.Rat)
}

func compareDecimals(a, b string) int { return ratOf(a).Cmp(ratOf(b)) }

// sum returns a plus b, less c, as a plain decimal.
func sum(a, b, c string) string {
	value := ratOf(a)
	digits, _ := value.Add(value, ratOf(b)).Sub(value, ratOf(c)).FloatPrec()
	return value.FloatString(digits)
}

// OriginalAmount returns the amount of the MT700 with which the credit of an id was issued. An MT700 that amends
// the credit looks the same, so give the file to the write too, with client.OriginalFrom. A sealed id hides the number,
// so only that write compares it with the file's.
func (d *Document) OriginalAmount(id string) (string, error) {
	c := d.Credit
	if c == nil || c.Amendment {
		return "", errors.New("the file is no MT700, so it does not give the original amount")
	}
	if c.Fault != nil {
		return "", c.Fault
	}
	if normal, err := trade.NormalizeID(id); err == nil && trade.IsSealed(normal) {
		return c.Amount, nil
	}
	_, number, _ := strings.Cut(id, "/")
	return c.Amount, c.checkNumber(number)
}

// Amendment is what a caller gives for an amendment, and what the ledger holds at the version that is amended.
type Amendment struct {
	Number                      string
	Expiry                      entry.Time // 0 if it is not given
	Amount, Original, Tolerance string     // each is empty if it is not given
	Currency                    string     // of the Original, if that is known
	InPercent                   bool       // Amount and Original are no money

	InForce      trade.CreditTerms
	OldTolerance string // empty if the ledger's caps do not tell
	Unamended    bool   // the amount is still the original one
}

// Amend returns the terms that the message gives a credit. An MT700 restates them all, and an MT707 leaves alone what it does not name.
func (c *CreditMessage) Amend(a Amendment) (trade.CreditTerms, error) {
	if err := c.CheckAmends(a.Number, a.Expiry); err != nil {
		return trade.CreditTerms{}, err
	}
	expiry, late := c.expiryFor(a.Expiry)
	if c.Expiry == "" && a.Expiry != 0 && a.Expiry != a.InForce.Expiry {
		late = fmt.Errorf("the expiry is given as %v, but the MT707 has no field 31D, so it stays at %v", a.Expiry, a.InForce.Expiry)
	}
	limit, wide := c.amendCap(a)
	return trade.CreditTerms{Expiry: cmp.Or(expiry, a.InForce.Expiry), Cap: limit}, inOneLine(late, wide)
}

// CheckAmends is the part of Amend that needs no amount, and nothing from the ledger.
func (c *CreditMessage) CheckAmends(number string, expiry entry.Time) error {
	if c.Fault != nil {
		return c.Fault
	}
	if c.Cancels {
		return errors.New("field 23S of the MT707 asks to cancel the credit, which takes the event cancel")
	}
	_, late := c.expiryFor(expiry)
	return inOneLine(c.checkNumber(number), late)
}

func (c *CreditMessage) amendCap(a Amendment) (trade.Share, error) {
	statesAmount := c.Amount+c.Increase+c.Decrease != ""
	if !statesAmount && c.Tolerance+a.Amount+a.Tolerance == "" && !c.hasToleranceInWords() {
		return a.InForce.Cap, nil
	}
	if statesAmount && a.Currency != "" && a.Currency != c.Currency {
		return 0, fmt.Errorf("the amount of the %s is in %s, but the credit was issued in %s", c.Name(), c.Currency, a.Currency)
	}
	if statesAmount && a.InPercent {
		return 0, fmt.Errorf("the %s states an amount in %s, against which a percentage cannot be checked: give the credit's original amount in its place", c.Name(), c.Currency)
	}
	if statesAmount && a.Original == "" {
		return 0, fmt.Errorf("the %s states an amount, and the ledger counts in shares, so the credit's original amount %w", c.Name(), ErrTermNeeded)
	}
	original := cmp.Or(a.Original, "100")
	amount := cmp.Or(a.Amount, c.Amount)
	if amount == "" && a.Unamended {
		amount = sum(original, c.Increase, c.Decrease)
	}
	tolerance, err := c.toleranceFor(a.Tolerance)
	switch tolerance = cmp.Or(tolerance, a.OldTolerance); {
	case err != nil:
		return 0, err
	case amount == "" || tolerance == "":
		return 0, fmt.Errorf("the ledger holds only the credit's cap, and an earlier amendment may have changed its terms, so the new amount %w, "+
			"and the tolerance too unless the %s has it", ErrTermNeeded, c.Name())
	case c.Amount != "" && compareDecimals(amount, c.Amount) != 0:
		return 0, fmt.Errorf("the new amount is given as %.50s, but the %s has %s %s", amount, c.Name(), c.Currency, c.Amount)
	case c.Amendment && !c.follows(a, sum(amount, c.Decrease, c.Increase), original, tolerance):
		return 0, fmt.Errorf("the amount is given as %.50s of the original %.50s, with a tolerance of %.40s%%, but the MT707 %s, and the cap before it is %v of the original amount",
			amount, original, tolerance, c.describeChange(), a.InForce.Cap)
	}
	return CapOf(amount, original, tolerance)
}

// follows tells whether the amount before an MT707 gives the cap that is in force. That checks the amount and tolerance that a caller has given.
func (c *CreditMessage) follows(a Amendment, before, original, tolerance string) bool {
	gives := func(tolerance string) bool {
		limit, err := CapOf(before, original, tolerance)
		return err == nil && limit == a.InForce.Cap
	}
	switch {
	case c.Tolerance+c.AllowsMore == "":
		return gives(tolerance)
	case a.OldTolerance != "":
		return gives(a.OldTolerance)
	}
	for percent := range 100 { // The message replaces a tolerance that is not known, and field 39A has two digits.
		if gives(fmt.Sprint(percent)) {
			return true
		}
	}
	return false
}

func (c *CreditMessage) describeChange() string {
	change := "leaves the amount as it is"
	if c.Increase != "" {
		change = fmt.Sprintf("adds %s %s in field 32B", c.Currency, c.Increase)
	} else if c.Decrease != "" {
		change = fmt.Sprintf("takes off %s %s in field 33B", c.Currency, c.Decrease)
	}
	if c.Tolerance == "" {
		return change + ", and states no new tolerance"
	}
	return change
}
