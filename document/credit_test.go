package document

import (
	"crypto/sha256"
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

var (
	mt700 = string(must(os.ReadFile("../samples/mt700.txt")))
	mt707 = string(must(os.ReadFile("../samples/mt707.txt")))
)

const printout = `Swift Input : FIN 700 Issue of a Documentary Credit
--------------------------- Message Text ---------------------------
   40A: Form of Documentary Credit
        IRREVOCABLE
    20: Documentary Credit Number
        LC-2027-0042
   31D: Date and Place of Expiry
        470430 SANTOS
   32B: Currency Code, Amount
        Currency       : USD (US DOLLAR)
        Amount         :                   #148,230.00#
   39A: Percentage Credit Amt Tolerance
        05/05
   47A: Additional Conditions
        PRESENT BY
        20:00 HOURS
`

const laterPrintout = `F20: Documentary Credit Number
	LC-2027-0042
F31D: Date and Place of Expiry
	Date:    470430    2047 Apr 30
	Place:   SANTOS
F32B: Currency Code, Amount
	Currency:  USD   US DOLLAR
	Amount:    148230,00    #148,230.00#
F39A: Percentage Credit Amount Tolerance
	Tolerance 1:  5
	Tolerance 2:  5
F43P: Partial Shipments
	ALLOWED
`

func edited(text string, pairs ...string) string { return strings.NewReplacer(pairs...).Replace(text) }

func textAlone(message string) string {
	_, text, _ := strings.Cut(message, "{4:\n")
	return strings.TrimSuffix(text, "-}\n")
}

func creditIn(text string) *CreditMessage { return must(Parse([]byte(text))).Credit }

func savedForms() map[string]string {
	return map[string]string{
		"as it is":          mt700,
		"CRLF":              edited(mt700, "\n", "\r\n"),
		"CR":                edited(mt700, "\n", "\r"),
		"a mark":            "\ufeff" + mt700,
		"UTF-16":            must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(mt700)),
		"Latin-1":           edited(mt700, "SAO", "S\xc3O"),
		"spaces":            edited(mt700, "\n", " \t\n\n  ", ":20:", ":20:\u00a0", "USD", "USD "),
		"lower case":        strings.ToLower(mt700),
		"zero-width spaces": edited(mt700, ":39A", "\u200b:39A", "32B", "32\u200dB"),
		"fields in words":   edited(mt700, ":46A:", ":46A:SEE FIELD :47A: AND FIELD 39C: NONE\nSIZE 34B: 200 PCS\n"),
		"its text alone":    textAlone(mt700),
		"quoted in a reply": "> " + edited(mt700, "\n", "\n> "),
		"in a mail":         "Subject: our credit\n\nDear all,\n" + mt700 + "Regards\n",
		"as received":       "\x01{1:F21EBBSBRSPAXXX0001000001}{4:{177:2701051200}{451:0}}" + edited(mt700, "{2:I700", "{2:O700", "{4:", "{3:{108:A}}{4:", "-}", "-}{5:{CHK:0123456789AB}}\x03"),
		"tight blocks":      edited(mt700, "{4:\n", "{4:", "\n-}", "-}"),
		"a value below":     edited(mt700, ":20:", ":20:\n"),
		"with an MT701":     mt700 + "${1:F01A}{2:I701B}{4:\n:27:2/2\n:20:LC-2027-0042\n:47A:MORE\n-}",
		"a decimal point":   edited(mt700, "148230,00", "148230.00"),
		"grouped digits":    edited(mt700, "148230,00", "148.230,00"),
		"a lesser downward": edited(mt700, "05/05", "5/10"),
		"a printout":        printout,
		"a later printout":  laterPrintout,
	}
}

func TestAnMT700SaysTheSameHoweverItIsSaved(t *testing.T) {
	want := &CreditMessage{Numbers: []string{"LC-2027-0042"}, Expiry: "2047-04-30", Currency: "USD", Amount: "148230.00", Tolerance: "5"}
	for name, text := range savedForms() {
		if d := must(Parse([]byte(text))); !reflect.DeepEqual(d.Credit, want) || d.Checksum != sha256.Sum256([]byte(text)) {
			t.Errorf("%s gives %+v", name, d.Credit)
		}
	}
	for _, text := range []string{mt707, textAlone(mt707), edited(mt707, ":31D:470630SANTOS", ":31E:470630")} {
		if c := creditIn(text); !c.Amendment || c.Expiry != "2047-06-30" || c.Increase != "14823.00" || c.Amount+c.Tolerance != "" {
			t.Errorf("%s gives %+v", text, c)
		}
	}
	if c := creditIn(edited(mt700, "USD148230,00", "KWD537,125")); c.Amount != "537.125" {
		t.Errorf("dinars give %+v", c)
	}
}

func TestOtherFilesAreOnlyHashed(t *testing.T) {
	for _, text := range []string{
		string(must(os.ReadFile("../samples/credit.txt"))), "%PDF-1.4\n({1:F01A}{2:I700B}{4:) Tj\n(:20:LC-1) Tj\n", `{"mt700": ":20:A\n:31D:270430"}`,
		edited(mt700, "I700", "I710"), edited(textAlone(mt700), ":40A:", ":21:A\n:40B:"), ":20:PAYMENT\n:23B:CRED\n:33B:USD1,\n:59:A\n", "Meet at 20:00",
	} {
		if c := creditIn(text); c != nil {
			t.Errorf("%q gives %+v", text, c)
		}
	}
}

func TestAnMT700ThatIsNotPlainNamesItsFault(t *testing.T) {
	for text, cause := range map[string]string{
		edited(mt700, "470430", "20470430"):                "field 31D",
		edited(mt700, "470430", "470231"):                  "field 31D",
		edited(mt700, "148230,00", "148,230"):              "field 32B",
		edited(mt700, "148230,00", "148.230"):              "field 32B",
		edited(mt700, "148230,00", "148 230,00"):           "field 32B",
		edited(mt700, "05/05", "5%"):                       "field 39A",
		edited(mt700, "05/05", "100/0"):                    "field 39A",
		edited(mt700, "0042", "0042\\par"):                 "field 20",
		edited(mt700, "LC-", "LC\u2013"):                   "U+2013",
		edited(mt700, ":20:", ":20:CREDIT NO.\n"):          "field 20",
		edited(mt700, ":31D:470430SANTOS\n", ""):           "field 31D",
		edited(mt700, "\n", " "):                           "field 20",
		mt700[:strings.Index(mt700, ":39A:")]:              "cut off",
		mt700 + strings.Repeat(" ", maxMessage):            "1 MiB",
		mt700 + mt700:                                      "twice",
		textAlone(mt700) + textAlone(mt707):                "twice",
		mt700 + "{2:I701B}{4:\n:20:OTHER\n-}":              "another message",
		edited(mt707, ":32B:", ":33B:USD1,\n:32B:"):        "both",
		edited(mt707, ":32B:", ":34B:EUR163053,00\n:32B:"): "both",
	} {
		if c := creditIn(text); c == nil || c.Fault == nil || !strings.Contains(c.Fault.Error(), cause) {
			t.Errorf("%.600q gives %+v, not %q", text, c, cause)
		}
	}
}

func TestADamagedLineLosesNoTerm(t *testing.T) {
	amendment := edited(mt707, ":32B:", ":39A:10/10\n:47B:/ADD/ABOUT\n:23S:CANCEL\n:33B:")
	for text, tags := range map[string]string{amendment: "26E 31D 39A 47B 23S 33B", textAlone(amendment): "31D 39A 33B", mt700: "31D 32B 39A"} {
		for tag := range strings.FieldsSeq(tags) {
			for _, damaged := range []string{"\n\":#:", " :#:", ":#:", "\n#:", "\n:# ", "\n: # :", "\n12,:#:", "\n* :#:"} {
				if c := creditIn(edited(text, "\n:"+tag+":", edited(damaged, "#", tag))); c == nil || c.Fault == nil || !strings.Contains(c.Fault.Error(), "field "+tag) {
					t.Errorf("field %s as %q gives %+v", tag, damaged, c)
				}
			}
		}
	}
	if c := creditIn(edited(printout, "\n   39A:", " 39A:")); c.Fault == nil {
		t.Errorf("a printout's joined lines give %+v", c)
	}
}

func TestACutAmountIsNotRead(t *testing.T) {
	before, _, _ := strings.Cut(textAlone(mt707), "14823,00")
	for _, amount := range []string{"148", "148\n", "148\n23,55\n", "14823,5", "14,82", "14.82"} {
		if c := creditIn(before + amount); c.Fault == nil || !strings.Contains(c.Fault.Error(), "field 32B") {
			t.Errorf("%q gives %+v", amount, c)
		}
	}
}

func TestAToleranceInWordsIsNoticed(t *testing.T) {
	for _, words := range []string{"5 PCT MORE/LESS", "MORE AND/OR\nLESS", "MORE OR LESS", "LESS OR MORE", "PLUS/MINUS 5", "PLUS MINUS", "+/-5", "+-5", "-/+5", "±5%", "5 PCT MOLOO"} {
		if c := creditIn(edited(mt700, ":39A:05/05", ":47A:"+words)); !c.hasToleranceInWords() {
			t.Errorf("%q gives %+v", words, c)
		}
	}
}

func expiryOf(text string) entry.Time {
	if text == "" {
		return 0
	}
	return must(trade.ParseExpiry(text))
}

// outcome is the terms in words, or the error.
func outcome(terms trade.CreditTerms, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	return terms.Cap.String() + " until " + terms.Expiry.String()
}

func expect(t *testing.T, got, want string) {
	t.Helper()
	if strings.HasPrefix(got, "error") != strings.HasPrefix(want, "error") || !strings.Contains(got, strings.TrimPrefix(want, "error: ")) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnIssueIsHeldToItsMT700(t *testing.T) {
	const percent = trade.Whole / 100
	exact := edited(mt700, ":39A:05/05\n", "")
	about, freight := edited(exact, ":46A:", ":47A:AMOUNT IS ABOUT\n:46A:"), edited(mt700, ":43P:", ":39C:FREIGHT\n:43P:")
	for _, c := range []struct {
		text, number, expiry string
		limit                trade.Share
		want                 string
	}{
		{mt700, "", "", 0, "105% until 2047-04-30T23:59:59.999"},
		{mt700, " lc-2027-0042", "2047-04-30", 105 * percent, "105% until 2047-04-30T23:59:59.999"},
		{mt700, "", "2047-04-30T17:00:00-10:00", 0, "105% until 2047-05-01T03:00:00"},
		{mt700, "LC-1", "", 0, "error: field 20"},
		{mt700, "", "2047-04-29", 0, "error: field 31D"},
		{mt700, "", "2047-05-01", 0, "error: field 31D"},
		{mt700, "", "", 100 * percent, "error: given as 0%, but by field 39A"},
		{mt700, "", "", 95 * percent, "error: given as -5%"},
		{mt700, "", "2049-01-01", 190 * percent, "error: 2047-04-30; the tolerance is given as 90%"},
		{exact, "", "", 0, "100% until"},
		{exact, "", "", 110 * percent, "error: allows 0%"},
		{about, "", "", 0, "error: field 47A"},
		{about, "", "", 110 * percent, "110% until"},
		{freight, "", "", 0, "105% until"},
		{freight, "", "", 112 * percent, "112% until"},
		{freight, "", "", 101 * percent, "error: field 39A"},
		{mt707, "", "", 0, "error: opens none"},
		{"terms", "A", "2047-04-30", 0, "100% until 2047-04-30"},
		{"terms", "A", "", 0, "error: expiry must be given"},
		{"terms", "", "2047-04-30", 0, "error: number must be given"},
	} {
		_, terms, err := must(Parse([]byte(c.text))).IssueTerms(c.number, trade.CreditTerms{Expiry: expiryOf(c.expiry), Cap: c.limit})
		expect(t, outcome(terms, err), c.want)
	}
}

func TestAnAmendmentIsHeldToItsMessage(t *testing.T) {
	const original, increase, date = "148230", ":32B:USD14823,00\n", ":31D:470630SANTOS\n"
	longer, wider := edited(mt707, increase, ""), edited(mt707, increase, ":39A:10/10\n")
	inWords := edited(mt707, increase, ":47B:/ADD/A TOLERANCE OF 2 PCT APPLIES\n")
	for _, c := range []struct {
		text    string
		amended bool // to 110% of the original amount
		given   Amendment
		want    string
	}{
		{mt707, false, Amendment{Original: original}, "115.5% until 2047-06-30"},
		{mt707, false, Amendment{Original: original, Amount: "163053", Tolerance: "5"}, "115.5% until 2047-06-30"},
		{edited(mt707, ":32B:", ":33B:", date, ""), false, Amendment{Original: original}, "94.5% until 2047-04-30"},
		{longer, true, Amendment{}, "115.5% until 2047-06-30"},
		{wider, false, Amendment{}, "110% until"},
		{edited(mt700, "148230,", "296460,"), true, Amendment{Original: original}, "210% until 2047-04-30"},
		{mt707, true, Amendment{Original: original, Amount: "177876", Tolerance: "5"}, "126% until"},
		{edited(mt707, increase, increase+":34B:USD177876,\n:39A:0/0\n"), true, Amendment{Original: original}, "120% until"},
		{wider, true, Amendment{Original: "100", Amount: "110"}, "121% until"},
		{inWords, false, Amendment{Tolerance: "2"}, "102% until"},
		{edited(mt707, increase, ":39C:FREIGHT\n"), false, Amendment{}, "105% until"},

		{inWords, false, Amendment{}, "error: field 47B may allow a tolerance in words"},
		{edited(inWords, date, increase), false, Amendment{Original: original}, "error: field 47B may allow a tolerance in words"},
		{mt707, false, Amendment{}, "error: original amount must be given"},
		{mt707, true, Amendment{Original: original}, "error: new amount must be given"},
		{mt707, false, Amendment{Original: original, Amount: "14823"}, "error: adds USD 14823.00 in field 32B"},
		{mt707, false, Amendment{Original: "100", Amount: "500"}, "error: field 32B"},
		{mt707, false, Amendment{Original: original, Tolerance: "10"}, "error: states no new tolerance"},
		{mt707, true, Amendment{Original: original, Amount: "163053", Tolerance: "5"}, "error: field 32B"},
		{longer, false, Amendment{Original: "100", Amount: "200"}, "error: leaves the amount as it is"},
		{wider, false, Amendment{Tolerance: "20"}, "error: field 39A"},
		{wider, true, Amendment{Original: "100", Amount: "1100"}, "error: leaves the amount as it is"},
		{mt700, false, Amendment{Original: original, Amount: "148231"}, "error: has USD 148230.00"},
		{longer, false, Amendment{Expiry: expiryOf("2047-07-30")}, "error: field 31D"},
		{edited(longer, date, ""), false, Amendment{Expiry: expiryOf("2047-07-30")}, "error: has no field 31D"},
		{edited(mt707, "0042", "0043"), false, Amendment{Original: original}, "error: field 20"},
		{edited(longer, date, ":23S:CANCEL\n"), false, Amendment{}, "error: cancel"},
	} {
		a := c.given
		a.Number, a.InForce = "LC-2027-0042", trade.CreditTerms{Expiry: expiryOf("2047-04-30"), Cap: must(CapOf("110", "100", "5"))}
		if !c.amended {
			a.InForce.Cap, a.OldTolerance, a.Unamended = must(CapOf("100", "100", "5")), "5", true
		}
		expect(t, outcome(creditIn(c.text).Amend(a)), c.want)
	}
}

// Whatever is read can be written, and is taken again when it is typed.
func FuzzCreditMessage(f *testing.F) {
	for _, text := range savedForms() {
		f.Add([]byte(text))
	}
	f.Add([]byte(mt707))
	f.Fuzz(func(t *testing.T, content []byte) {
		d, err := Parse(content)
		if err != nil || d.Credit == nil {
			return
		}
		c := d.Credit
		if d.Checksum != sha256.Sum256(content) {
			t.Fatal("a message is not hashed as its bytes")
		}
		if c.Fault != nil {
			return
		}
		for _, amount := range []string{c.Amount, c.Increase, c.Decrease, c.Tolerance} {
			if amount != "" && !decimal.MatchString(amount) {
				t.Fatalf("%q is no plain decimal", amount)
			}
		}
		_, _ = c.Amend(Amendment{Number: c.Numbers[0], Original: "1000", InForce: trade.CreditTerms{Cap: trade.Whole}, OldTolerance: "0", Unamended: true})
		number, terms, err := d.IssueTerms("", trade.CreditTerms{})
		if c.Amendment || errors.Is(err, ErrTermNeeded) {
			return
		}
		_, again, refusal := d.IssueTerms(number, terms)
		if err != nil || refusal != nil || again != terms || number != must(trade.NormalizeNumber(number)) || terms.Cap < trade.Whole || terms.Cap >= 2*trade.Whole {
			t.Fatalf("%+v gives %+v, %v, and then %+v, %v", c, terms, err, again, refusal)
		}
	})
}
