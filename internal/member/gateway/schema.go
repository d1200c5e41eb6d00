package gateway

import (
	"encoding/json"
	"reflect"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// Huma derives a schema from a type's fields. This file tells it about the types whose JSON is not that
// of their fields, and about names that two packages share. A test holds every answer to its schema.

// Receipt is a receipt.Receipt as its file holds it.
type Receipt struct {
	Format string `json:"format" enum:"tidewater receipt v1"`
	receipt.Receipt
}

// Anchor is a receipt.Anchor as its file holds it.
type Anchor struct {
	Format string `json:"format" enum:"tidewater anchor v1"`
	receipt.Anchor
}

// Consistency is a receipt.Consistency as its file holds it.
type Consistency struct {
	Format string `json:"format" enum:"tidewater consistency v1"`
	receipt.Consistency
}

// enum stands for a state of package trade: its values run from 1, and all others have the name of 0.
type enum[T interface {
	~byte
	String() string
}] struct{}

// Schema lists the names of T's values.
func (enum[T]) Schema(huma.Registry) *huma.Schema {
	schema := &huma.Schema{Type: huma.TypeString}
	for value := T(1); value.String() != T(0).String(); value++ {
		schema.Enum = append(schema.Enum, value.String())
	}
	return schema
}

var schemaNames = map[reflect.Type]string{
	reflect.TypeFor[client.Bill]():        "BillAtPosition",
	reflect.TypeFor[client.Credit]():      "CreditAtPosition",
	reflect.TypeFor[trade.Event]():        "EventDetails",
	reflect.TypeFor[client.Record]():      "RecordAtPosition",
	reflect.TypeFor[client.Instruction](): "InstructionAtPosition",
	reflect.TypeFor[governance.Action]():  "ProposedAction",
}

func newRegistry() huma.Registry {
	registry := huma.NewMapRegistry("#/components/schemas/", func(t reflect.Type, hint string) string {
		if t.Kind() == reflect.Pointer {
			t = t.Elem()
		}
		if name, ok := schemaNames[t]; ok {
			return name
		}
		return huma.DefaultSchemaNamer(t, hint)
	})
	alias[receipt.Receipt, Receipt](registry)
	alias[receiptText, Receipt](registry)
	alias[receipt.Anchor, Anchor](registry)
	alias[receipt.Consistency, Consistency](registry)
	alias[trade.BillState, enum[trade.BillState]](registry)
	alias[trade.CreditState, enum[trade.CreditState]](registry)
	alias[trade.DrawingState, enum[trade.DrawingState]](registry)
	alias[trade.InstructionState, enum[trade.InstructionState]](registry)
	alias[jsontext.Value, json.RawMessage](registry)
	alias[trade.Kind, string](registry)
	alias[document.Checksum, string](registry)
	alias[merkle.Hash, string](registry)
	alias[entry.ID, string](registry)
	alias[sig.PublicKey, string](registry)
	return registry
}

func alias[Type, As any](registry huma.Registry) {
	registry.RegisterTypeAlias(reflect.TypeFor[Type](), reflect.TypeFor[As]())
}

func schemaOf[T any](registry huma.Registry) *huma.Schema {
	return registry.Schema(reflect.TypeFor[T](), true, "")
}
