package document

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/trade"
)

// CreditMessage is what a SWIFT MT700 says of a credit, or an MT707 of an amendment. Amounts are plain decimals.
// A term that the message does not state is empty.
type CreditMessage struct {
	Amendment bool     // it is an MT707
	Numbers   []string // field 20, normalized; an MT707 may have the credit's number in its field 21 or 23 instead
	Expiry    string   // field 31D, or 31E before 2018, as YYYY-MM-DD
	Sequence  int      // field 26E of an MT707: which amendment of its credit it is; 0 if it does not say
	Currency  string
	Amount    string // the whole amount: field 32B of an MT700, or 34B of an MT707 from before 2018
	Increase  string // field 32B of an MT707
	Decrease  string // field 33B of an MT707
	Tolerance string // in percent: the first number of field 39A, which is the one upward
	// AllowsMore is a field whose words may let the drawings pass the amount by more than the Tolerance.
	AllowsMore string
	Cancels    bool // field 23S of an MT707
	// Fault, if not nil, is why the terms cannot be read. The file still has its checksum, since an earlier release may have committed to it.
	Fault error
}

// Name returns "MT700" or "MT707".
func (c *CreditMessage) Name() string {
	if c.Amendment {
		return "MT707"
	}
	return "MT700"
}

// The optional words in these are the labels of a printout, whose lines are joined by tabs.
var (
	numberField    = regexp.MustCompile(`^([^\t\\<>{}]{1,35})$`) // SWIFT allows 16 characters, and none of those that mark text up
	sequenceField  = regexp.MustCompile(`^(\d{1,3})$`)
	dateField      = regexp.MustCompile(`^(?:DATE ?: ?)?(\d{6})(?:\D|$)`)
	amountField    = regexp.MustCompile(`^(?:CURRENCY ?: ?)?([A-Z]{3})(?:[^#\d]*AMOUNT ?:)? ?#?([\d.,]{1,30})(?:$| ?#)`)
	toleranceField = regexp.MustCompile(`^(?:TOLERANCE 1 ?: ?)?(\d\d?)\s?(?:/|TOLERANCE 2 ?:) ?\d\d?$`)
	// Under UCP 600, article 30, "about" and "approximately" allow 10%.
	toleranceWords = regexp.MustCompile(`TOLERANCE|\bABOUT\b|\bAPPROX|\bCIRCA\b|\bMOL[A-Z]O\b|±|\+ ?(/|OR)? ?-|- ?/ ?\+|(MORE|PLUS)(\W|AND|OR)+(LESS|MINUS)\b|(LESS|MINUS)(\W|AND|OR)+(MORE|PLUS)\b`)
)

// readCredit returns nil unless a file is an MT700 or an MT707.
func readCredit(content []byte) *CreditMessage {
	m := readSwift(content)
	issues, amends := slices.Contains(m.types, "700"), slices.Contains(m.types, "707")
	if len(m.types) == 0 { // An MT710 and an MT720 have the fields 21 and 40B, an MT740 has 40F, and a guarantee's messages have 15A.
		issues = m.has("20") && m.has("40A", "31D") && !m.has("21", "40B", "40F", "15A")
		amends = m.has("20") && m.has("21") && (m.has("26E", "31E") || m.has("30") && m.has("59")) && !m.has("15A")
	}
	if !issues && !amends {
		return nil
	}
	c := &CreditMessage{Amendment: amends}
	if err := cmp.Or(checkOneCredit(m, issues, amends), c.readNumbers(m), c.readExpiry(m), c.readAmounts(m), c.readTolerance(m)); err != nil {
		return &CreditMessage{Amendment: amends, Fault: fmt.Errorf("the file is an %s, but %w", c.Name(), err)}
	}
	c.Cancels = amends && m.has("23S")
	if groups, _ := m.value("26E", sequenceField, ""); amends && groups != nil {
		c.Sequence, _ = strconv.Atoi(groups[0]) // It has only digits.
	}
	return c
}

// checkOneCredit lets a message's continuations pass, which repeat only its numbers.
func checkOneCredit(m *swiftMessage, issues, amends bool) error {
	for _, tag := range []string{"31C", "31D", "31E", "32B", "33B", "34B", "39A", "59"} {
		if len(m.fields[tag]) > 1 {
			return fmt.Errorf("it has field %s twice: give each message a file of its own", tag)
		}
	}
	differs := func(lines *[]string) bool { return !slices.Equal(*lines, *m.fields["20"][0]) }
	if issues && amends || slices.ContainsFunc(m.fields["20"], differs) {
		return errors.New("it holds another message too: give each a file of its own")
	}
	for _, tag := range []string{"20", "31D", "32B"} {
		if !m.has(tag) && (issues || tag == "20") {
			return fmt.Errorf("no line of it begins with field %s", tag)
		}
	}
	if m.cutOff {
		return errors.New(`it is cut off before its closing "-}", or is longer than 1 MiB`)
	}
	return m.checkNoStray("23S", "26E", "31D", "31E", "32B", "33B", "34B", "39A", "39B", "39C", "45A", "45B", "47A", "47B", "79")
}

func (c *CreditMessage) readNumbers(m *swiftMessage) error {
	groups, err := m.value("20", numberField, "a number on one line of plain text")
	if groups == nil {
		return err
	}
	if _, err := trade.NormalizeNumber(groups[0]); err != nil {
		return fmt.Errorf("its field 20 cannot be a credit's number: %w", err)
	}
	c.Numbers = groups
	for _, tag := range []string{"21", "23"} {
		if other, _ := m.value(tag, numberField, ""); c.Amendment { // What cannot be read is not the credit's number.
			c.Numbers = append(c.Numbers, other...)
		}
	}
	return nil
}

func (c *CreditMessage) readExpiry(m *swiftMessage) error {
	tag := "31D"
	if c.Amendment && !m.has(tag) {
		tag = "31E"
	}
	groups, err := m.value(tag, dateField, "a date as YYMMDD")
	if groups == nil {
		return err
	}
	day, err := time.Parse("20060102", "20"+groups[0]) // An expiry lies ahead, so in this century.
	if err != nil {
		return fmt.Errorf("its field %s begins with %s, which is no date as YYMMDD", tag, groups[0])
	}
	c.Expiry = day.Format(time.DateOnly)
	return nil
}

func (c *CreditMessage) readAmounts(m *swiftMessage) error {
	if !c.Amendment {
		return c.readAmount(m, "32B", &c.Amount)
	}
	if m.has("32B") && m.has("33B") {
		return errors.New("it has both an increase in field 32B and a decrease in field 33B")
	}
	return cmp.Or(c.readAmount(m, "32B", &c.Increase), c.readAmount(m, "33B", &c.Decrease), c.readAmount(m, "34B", &c.Amount))
}

// amountForms are SWIFT's own, which has a decimal comma, and those others that can be read in only one way.
var amountForms = []*regexp.Regexp{
	regexp.MustCompile(`^(\d+)[,.](\d{0,2})$`),
	regexp.MustCompile(`^(\d{1,3}(?:,\d{3})+)\.(\d{0,3})$`),
	regexp.MustCompile(`^(\d{1,3}(?:\.\d{3})+),(\d{0,3})$`),
}

// In these currencies three digits may follow the comma. In any other, whoever wrote 537,000 may have meant thousands.
var (
	inThousandths   = setOf("BHD IQD JOD KWD LYD OMR TND")
	thousandthsForm = regexp.MustCompile(`^(\d+),(\d{3})$`)
)

func (c *CreditMessage) readAmount(m *swiftMessage, tag string, amount *string) error {
	const form = "a currency and an amount with a decimal comma, such as USD537000,50"
	groups, err := m.value(tag, amountField, form)
	if groups == nil {
		return err
	}
	if c.Currency = cmp.Or(c.Currency, groups[0]); c.Currency != groups[0] {
		return fmt.Errorf("it has amounts in both %s and %s", c.Currency, groups[0])
	}
	if m.endsIn(groups[1]) {
		return fmt.Errorf("it stops in the amount of field %s, so it may be cut off: if %s is right, end that line", tag, groups[1])
	}
	forms := amountForms
	if inThousandths[c.Currency] {
		forms = append(slices.Clip(forms), thousandthsForm)
	}
	for _, pattern := range forms {
		if parts := pattern.FindStringSubmatch(groups[1]); parts != nil {
			*amount = strings.TrimSuffix(strings.NewReplacer(",", "", ".", "").Replace(parts[1])+"."+parts[2], ".")
			return nil
		}
	}
	return fmt.Errorf("its field %s has the amount %s, where SWIFT has %s", tag, groups[1], form)
}

func (c *CreditMessage) readTolerance(m *swiftMessage) error {
	groups, err := m.value("39A", toleranceField, "the percentages up and down, such as 10/10")
	switch {
	case groups != nil:
		c.Tolerance = cmp.Or(strings.TrimLeft(groups[0], "0"), "0")
	case m.has("39B"): // NOT EXCEEDING, before 2018
		c.Tolerance = "0"
	default:
		for _, tag := range []string{"45A", "45B", "47A", "47B", "79"} {
			if slices.ContainsFunc(m.fields[tag], func(lines *[]string) bool { return toleranceWords.MatchString(strings.Join(*lines, " ")) }) {
				c.AllowsMore = tag
			}
		}
	}
	if m.has("39C") { // additional amounts, such as freight
		c.AllowsMore = cmp.Or(c.AllowsMore, "39C")
	}
	if !c.Amendment && (c.AllowsMore == "" || c.AllowsMore == "39C") {
		c.Tolerance = cmp.Or(c.Tolerance, "0")
	}
	return err
}
