package trade

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

func TestEveryOpHasACompleteRow(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "ops.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	numbered := 0
	ast.Inspect(file, func(n ast.Node) bool {
		if spec, ok := n.(*ast.ValueSpec); ok && strings.HasPrefix(spec.Names[0].Name, "Op") {
			numbered++
		}
		return true
	})
	if numbered != len(table()) {
		t.Errorf("ops.go numbers %d events, and the table has %d rows", numbered, len(table()))
	}
	var names []string
	for op, row := range table() {
		if err := row.check(); err != nil {
			t.Error(err)
		}
		for _, name := range []string{EventName(op), row.operation} {
			if slices.Contains(names, name) {
				t.Errorf("two events are named %s", name)
			}
			names = append(names, name)
		}
	}
}

func TestARowThatLeavesOutAColumnIsIncomplete(t *testing.T) {
	for column, omit := range map[string]func(*definition){
		"kind":        func(d *definition) { d.kind = 0 },
		"name":        func(d *definition) { d.name = "" },
		"since":       func(d *definition) { d.since = versions{} },
		"traits":      func(d *definition) { d.traits = 0 },
		"rule":        func(d *definition) { d.rule = rule{} },
		"bill's rule": func(d *definition) { d.rule.bill = nil },
		"approval":    func(d *definition) { d.approval = 0 },
		"parties":     func(d *definition) { d.parties = 0 },
		"description": func(d *definition) { d.description = "" },
		"known words": func(d *definition) { d.description = "give it to {nobody}" },
		"help":        func(d *definition) { d.help = "" },
		"operation":   func(d *definition) { d.operation = "" },
		"input":       func(d *definition) { d.input = 0 },
	} {
		row := table()[OpTransfer]
		if omit(&row); row.check() == nil {
			t.Errorf("a row passes without its %s", column)
		}
	}
}

func TestAnOpWithoutARowIsNeverSavedOrFollowed(t *testing.T) {
	for op := range entry.FirstGovernanceOp {
		if _, defined := table()[op]; defined {
			continue
		}
		w := Transfer("carrier/A", 1, Party{Member: "bank1"})
		w.Op = op
		if err := Apply(new(state), rules.Context{Member: "carrier"}, &governance.Roster{ApplyVersion: governance.MaxApplyVersion}, w); err == nil || isFinal(err) {
			t.Errorf("op %d gets %v", op, err)
		}
		if b := (Bill{ID: w.Document, State: Active, Holder: Party{Member: "carrier"}, History: History{Version: 1}}); b.Follow("carrier", 1, w) == nil {
			t.Errorf("op %d is followed", op)
		}
	}
}

// A party that a new field of Event names must reach that member's feed.
func TestEveryPartyOfAnEventIsMentioned(t *testing.T) {
	var e Event
	var unseen []string
	var fill func(v reflect.Value, path string)
	fill = func(v reflect.Value, path string) {
		switch {
		case v.Type() == reflect.TypeFor[Party]():
			v.Set(reflect.ValueOf(Party{Member: path}))
			unseen = append(unseen, path)
		case v.Kind() == reflect.Struct:
			for field, value := range v.Fields() {
				fill(value, path+"."+field.Name)
			}
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fill(v.Index(0), path)
		}
	}
	fill(reflect.ValueOf(&e).Elem(), "Event")
	e.eachMentioned(func(member string) {
		unseen = slices.DeleteFunc(unseen, func(path string) bool { return path == member })
	})
	if len(unseen) > 0 {
		t.Errorf("no feed is told of %v", unseen)
	}
}
