package trade

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// definition is a row of the table in table.go, and all that the rest of the code needs to know of an event.
// No column has a default: a row that leaves one out is dropped, so its op stays unknown.
type definition struct {
	kind   Kind
	name   string
	since  versions
	fields fields
	traits traits
	rule   rule

	approval approval
	parties  parties

	description string // what one such event does; describe.go fills in the words in braces
	help        string // of its command, route and form
	operation   string // its name in the gateway's OpenAPI
	input       Input
}

// versions are those of apply that have an event.
type versions struct {
	stated  bool
	feature governance.Feature
}

var everyVersion = versions{stated: true}

func from(f governance.Feature) versions { return versions{true, f} }

// rule judges an event, and changes its rows.
type rule struct {
	apply func(*step) error
	// bill is what the event does to each bill whose version it uses up. Bill.Follow runs it too.
	bill   func(*step, *Bill) error
	credit func(*step, *Credit) error
}

// approval says under which names dual control knows an event, besides its own. controls.go explains each.
type approval uint16

const (
	ownName approval = 1 << iota
	transferIfMoved
	endorseIfTitlePasses
	asTransfer
	asTransferIfBills
	asSurrender
	asIssueAndAccept
	coveredByTransfers
)

// parties says in whose feeds an event belongs, besides its author's.
type parties uint8

const (
	onlyAuthor   parties = 1 << iota
	thoseNamed           // the issuer of each document that it touches, and each member in its payload
	thoseOfBills         // who held each bill, had its title or had been offered it
	thoseOfCredit
)

// Input is what a caller gives for an event, besides its document, its version or reference, and its drawing.
type Input uint8

// The inputs. The commands and the gateway derive all but the last from the table.
const (
	NoInput Input = 1 + iota
	FileInput
	NoticeInput // a file that may be left out
	OwnInput
)

// ops has the complete rows of the table.
var ops [256]definition

func init() { // The rules read ops, so it cannot be initialized from them directly.
	for op, row := range table() {
		if row.check() == nil {
			ops[op] = row
		}
	}
}

func (d *definition) check() error {
	needs := func(has bool, column string) error {
		if has {
			return nil
		}
		return fmt.Errorf("%v %q has no %s", d.kind, d.name, column)
	}
	return errors.Join(
		needs(d.kind != 0 && d.name != "", "kind or name"),
		needs(d.since.stated, "first version"),
		needs(d.traits&(onVersion|onRef) != 0, "version or reference to build on"),
		needs(d.rule.apply != nil, "rule"),
		needs(d.rule.bill != nil || d.kind != KindBill && d.fields&(hasBills|mayAddBills) == 0, "rule for its bills"),
		needs(d.approval != 0, "names for approval"),
		needs(d.parties != 0, "parties"),
		needs(d.description != "" && knowsAllWords(d.description), "description in known words"),
		needs(d.help != "" && d.operation != "", "help or operation"),
		needs(d.input != 0, "input"),
	)
}

// Definition is what a command, a route or a form needs to know of an event.
type Definition struct {
	Op        entry.Op
	Kind      Kind
	Verb      string // as a caller types it
	Help      string // one line, with no full stop
	Operation string // a name that is unique among all kinds, such as transferBill
	Input     Input
}

// Define returns the definition of an op of this package.
func Define(op entry.Op) Definition {
	d := &ops[op]
	return Definition{op, d.kind, cmp.Or(verbs[op], d.name), d.help, d.operation, d.input}
}

// A caller files an instruction by hand only to renew it.
var verbs = map[entry.Op]string{OpFileInstruction: "renew"}

// Definitions returns those of all events, in order of op.
func Definitions() (all []Definition) {
	for op := range entry.FirstGovernanceOp {
		if KindOf(op) != 0 {
			all = append(all, Define(op))
		}
	}
	return all
}
