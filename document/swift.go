package document

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"tidewater.example/tidewater/entry"
)

// This file finds the fields of a SWIFT message in a text. It takes the three forms in which people have one:
//
//	{1:…}{2:I700…}{4:       :20:LC-1              20: Documentary Credit Number
//	:20:LC-1                :31D:270430SANTOS         LC-1
//	:31D:270430SANTOS                            31D: Date and Place of Expiry
//	-}                                                270430SANTOS
//
// The first went over the network, the second is its text alone, and the third is a terminal's printout.

// maxMessage is how much of a file is searched. A message has 10,000 characters, and up to seven continuations.
const maxMessage = 1 << 20

var (
	swiftHeader  = regexp.MustCompile(`\{2:[IO](\d{3})`)
	sentTag      = regexp.MustCompile(`^:(\d\d[A-Z]?): ?(.*)`)
	printedTag   = regexp.MustCompile(`^[:F]?(\d\d[A-Z]?) ?: ?[A-Z][A-Z'’][^:]*:? ?(.*)`) // the letters begin its caption
	printedForm  = regexp.MustCompile(`^[:F]?20 ?: ?(DOCUMENTARY CREDIT NUMBER|SENDER.S REFERENCE)`)
	separateEnds = strings.NewReplacer("\r", "\n", "{4:", "{4:\n", "-}", "\n-}\n")
)

// swiftMessage is a text's fields, in upper case and with single spaces. A text that holds several messages has the fields of all.
type swiftMessage struct {
	types   []string               // such as "700", from its headers
	fields  map[string][]*[]string // by tag: the lines of each such field
	lines   []string
	printed bool
	unended bool // its last line has no end, and so may be cut short
	cutOff  bool // a block of fields is opened, and not closed
}

func readSwift(content []byte) *swiftMessage {
	text := strings.Map(visibleUpper, string(entry.FileText(content[:min(len(content), maxMessage)])))
	if !strings.Contains(text, "{2:") && !strings.Contains(text, "20:") && !strings.Contains(text, "20 :") {
		return new(swiftMessage)
	}
	var lines []string
	for line := range strings.Lines(separateEnds.Replace(text)) {
		if line = strings.Join(strings.FieldsFunc(strings.TrimLeft(line, "> "), isBlank), " "); line != "" { // A reply quotes each line.
			lines = append(lines, line)
		}
	}
	m := &swiftMessage{fields: map[string][]*[]string{}, printed: slices.ContainsFunc(lines, printedForm.MatchString), cutOff: len(content) > maxMessage}
	m.lines, m.unended = lines, !strings.ContainsAny(text[len(text)-1:], "\r\n")
	tagged, open := sentTag, false
	if m.printed {
		tagged = printedTag
	}
	var field *[]string
	for _, line := range lines {
		switch tag := tagged.FindStringSubmatch(line); {
		case tag != nil:
			field = new([]string)
			if m.fields[tag[1]] = append(m.fields[tag[1]], field); tag[2] != "" {
				*field = []string{tag[2]}
			}
		case line == "-}":
			field, open = nil, false
		case field != nil:
			*field = append(*field, line)
		default:
			if header := swiftHeader.FindStringSubmatch(line); header != nil {
				m.types = append(m.types, header[1])
			}
			open = open || strings.HasSuffix(line, "{4:")
		}
	}
	// A file that only mentions a header, as a PDF of a message may, is no message.
	if len(m.fields) == 0 && (len(lines) == 0 || !strings.HasPrefix(lines[0], "{1:")) {
		m.types = nil
	}
	m.cutOff = m.cutOff || open
	return m
}

// visibleUpper drops the characters that only format a text, such as a web page's zero-width space.
func visibleUpper(r rune) rune {
	if r > unicode.MaxASCII && unicode.Is(unicode.Cf, r) {
		return -1
	}
	return unicode.ToUpper(r)
}

// isBlank covers the control characters that frame a message in a batch file, and the no-break space of a mail.
func isBlank(r rune) bool { return r <= ' ' || r == '\u00a0' }

func (m *swiftMessage) has(tags ...string) bool {
	return slices.ContainsFunc(tags, func(tag string) bool { return m.fields[tag] != nil })
}

// strayTag finds a tag wherever it stands: between colons, after a colon that begins its line, or before a colon and what looks like
// a value or a caption. Its first group is the word by which a narrative refers to a field.
var strayTag = regexp.MustCompile(`(FIELDS? ?|TAG ?)?(?:: ?(\d\d[A-Z]?) ?:|^\W*: ?(\d\d[A-Z])|\bF?(\d\d[A-Z]) ?: ?(?:[A-Z]{3}|\d{6}|\d{0,2}/|\d{1,3}$))`)

// checkNoStray requires that none of some fields is missing only because its line is damaged.
func (m *swiftMessage) checkNoStray(tags ...string) error {
	for _, line := range m.lines {
		for _, groups := range strayTag.FindAllStringSubmatch(line, -1) {
			if tag := groups[2] + groups[3] + groups[4]; groups[1] == "" && slices.Contains(tags, tag) && !m.has(tag) {
				return fmt.Errorf("its field %s does not begin a line as the other fields do: %.80q", tag, line)
			}
		}
	}
	return nil
}

// endsIn reports whether the text stops, with no line end, in some characters.
func (m *swiftMessage) endsIn(text string) bool {
	return m.unended && strings.HasSuffix(m.lines[len(m.lines)-1], text)
}

// value matches the one field that has a tag, and returns the groups of the pattern. They are nil if there is no such field.
func (m *swiftMessage) value(tag string, pattern *regexp.Regexp, form string) ([]string, error) {
	if !m.has(tag) {
		return nil, nil
	}
	lines := *m.fields[tag][0]
	if !m.printed && len(lines) > 1 && tag != "20" { // Each field that is read has one line. What follows the last may be a mail's greetings.
		lines = lines[:1]
	}
	groups := pattern.FindStringSubmatch(strings.Join(lines, "\t"))
	if groups == nil {
		return nil, fmt.Errorf("its field %s is %.80q, where SWIFT has %s", tag, strings.Join(lines, " "), form)
	}
	return groups[1:], nil
}
