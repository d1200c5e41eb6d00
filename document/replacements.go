package document

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/canonical"
	"tidewater.example/tidewater/trade"
)

const replacementsField = "transportDocumentReplacements"

// Replacements link the bills of a split, a merge or a switch, by their normalized numbers. In a DCSA issuance request they
// lie beside the document to which the bill commits. So no voter sees them, and only a client can hold a write to them.
type Replacements struct {
	Old []string // the bills that end
	New []string // all that are issued in their place; a request lists them only for a split
}

// Check requires that a write does what the lists say, of which an empty one says nothing. The write issues the bill with
// the given number, and is the zero value if it replaces none. Lists that name only that bill then make it a reissue.
func (r Replacements) Check(number string, write Replacements) error {
	if len(write.Old) == 0 {
		isOther := func(listed string) bool { return listed != number }
		if !slices.ContainsFunc(r.Old, isOther) && !slices.ContainsFunc(r.New, isOther) {
			return nil
		}
		return fmt.Errorf("by its %s, %s, and a plain issue ends no bill, so one cargo could have two that are live: once the old are surrendered "+
			`for amendment, use the event replace, or if they were never on this ledger issue the "document" alone`, replacementsField, r.describe(number))
	}
	if !agrees(r.Old, write.Old) || !agrees(r.New, write.New) {
		return fmt.Errorf("by the %s of bill %s, %s, but by this write %s", replacementsField, number, r.describe(number), write.describe(number))
	}
	return nil
}

func agrees(listed, written []string) bool {
	return len(listed) == 0 || slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(written)))
}

func (r Replacements) describe(number string) string {
	return fmt.Sprintf("%.200s would take the place of %.200s", cmp.Or(strings.Join(r.New, ", "), number), cmp.Or(strings.Join(r.Old, ", "), "a bill that is not named"))
}

// addReplacements reads the lists of an object. Lists that cannot be read make the document unfit, since they may name a live bill.
func (d *Document) addReplacements(o object) {
	lists := o[replacementsField]
	if isEmpty(lists) {
		return
	}
	if err := d.Replacements.add(lists); err != nil {
		d.Unfit = cmp.Or(d.Unfit, fmt.Errorf("it is not plain which bills the document replaces, since its %s %w", replacementsField, err))
	}
}

func (r *Replacements) add(lists canonical.Span) (err error) {
	if lists.Value.Kind() != '{' {
		return fmt.Errorf("is %.80s, where DCSA has an object", lists.Value)
	}
	for name, list := range lists.Members() {
		switch {
		case isEmpty(list):
		case name == "oldTransportDocumentReferences":
			r.Old, err = withNumbers(r.Old, list)
		case name == "newTransportDocumentReferences":
			r.New, err = withNumbers(r.New, list)
		default:
			err = fmt.Errorf("has the field %.80q, which DCSA's has not", name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withNumbers returns a copy of numbers, with those of a list added. A bill may be listed under several subreferences.
func withNumbers(numbers []string, list canonical.Span) ([]string, error) {
	if list.Value.Kind() != '[' {
		return nil, fmt.Errorf("has %.80s, where DCSA has a list", list.Value)
	}
	numbers = slices.Clone(numbers)
	for item := range list.Items() {
		number, err := trade.NormalizeNumber(textOf(item.Member(referenceField)))
		switch {
		case err != nil:
			return nil, fmt.Errorf("lists %.80s, which has no %s that a bill can have: %w", item.Value, referenceField, err)
		case slices.Contains(numbers, number):
		case len(numbers) == trade.MaxBills:
			return nil, fmt.Errorf("lists more than %d bills", trade.MaxBills)
		default:
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}
