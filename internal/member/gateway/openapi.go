package gateway

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/version"
)

const apiDescription = `One member's gateway to a Tidewater ledger. A write is saved when the answer is 200, which holds its verified receipt.

Any other answer is a problem (RFC 9457) whose result is "refused", "not now" or "unknown". After the last two, or no answer at all, send the same request again, to any of the member's gateways: it is saved at most once.

Times are ledger times in Unix milliseconds. Caps and shares are in billionths of a credit's original amount.`

// OpenAPI returns the API's description, in OpenAPI 3.1.
func OpenAPI() []byte { return append(mustEncode(json.MarshalIndent(describe(), "", "  ")), '\n') }

// openAPI30 is for the generators that cannot read 3.1.
func openAPI30() []byte { return mustEncode(describe().Downgrade()) }

func describe() *huma.OpenAPI {
	registry, routes := newRegistry(), allRoutes()
	api := &huma.OpenAPI{
		OpenAPI:  "3.1.0",
		Info:     &huma.Info{Title: "Tidewater gateway", Version: version.Code, Description: apiDescription},
		Security: []map[string][]string{{"token": {}}},
		Components: &huma.Components{
			Schemas:         registry,
			SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer", Description: "One of the gateway's tokens: read, write or govern. With --sign-in, also a JWT of the member's identity provider."}},
		},
	}
	operations := make([]*huma.Operation, len(routes))
	for i, r := range routes {
		operations[i] = r.describe(registry)
	}
	// Answers may gain fields, so a client must not reject those that it does not know. The schemas so far
	// are those of answers; the ones that only requests use stay closed.
	for _, schema := range registry.Map() {
		schema.AdditionalProperties = nil
	}
	for i, r := range routes {
		r.describeInput(registry, operations[i])
		api.AddOperation(operations[i])
	}
	return api
}

func header(name, description string, schema *huma.Schema) *huma.Param {
	return &huma.Param{Name: name, In: "header", Description: description, Schema: schema}
}

func positionSchema() *huma.Schema {
	return &huma.Schema{Type: huma.TypeInteger, Format: "int64", Minimum: new(0.0)}
}

func (r *route) describe(registry huma.Registry) *huma.Operation {
	tag, _, _ := strings.Cut(strings.TrimPrefix(r.path[1:], "v1/"), "/")
	answer := &huma.Response{Description: "The answer."}
	media := r.media
	if media == "" {
		media = "application/json"
		answer.Headers = map[string]*huma.Param{positionHeader: {Description: "Your session's position. Keep the highest.", Schema: positionSchema()}}
	}
	answer.Content = map[string]*huma.MediaType{media: {Schema: registry.Schema(r.out, true, "")}}
	operation := &huma.Operation{
		Method: r.method, Path: r.path, OperationID: r.name, Summary: r.summary, Tags: []string{tag},
		Responses: map[string]*huma.Response{"200": answer, "default": {
			Description: "Refused (4xx but 424), not now (424, 503) or unknown (500, 504).",
			Content:     map[string]*huma.MediaType{problemType[0]: {Schema: schemaOf[Problem](registry)}},
		}},
	}
	if r.scope != readScope {
		operation.Description = "Needs the " + r.scope.String() + " token."
	}
	if r.writes() {
		answer.Description = "Saved."
	}
	return operation
}

func (r *route) describeInput(registry huma.Registry, operation *huma.Operation) {
	add := func(p *huma.Param) { operation.Parameters = append(operation.Parameters, p) }
	if r.method == http.MethodPost {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{jsonType[0]: {Schema: registry.Schema(r.in, true, "")}}}
	} else {
		for _, f := range fieldsOf(r.in) {
			schema := huma.SchemaFromField(registry, f.StructField, "")
			add(&huma.Param{Name: f.name, In: "query", Required: f.required, Description: schema.Description, Schema: schema})
		}
	}
	if r.key != keyUnused {
		key := header(keyHeader, "Your member's reference for this write, for ever. Send the same one when you retry.",
			&huma.Schema{Type: huma.TypeString, MinLength: new(1), MaxLength: new(entry.MaxRefLength)})
		key.Required = r.key == keyRequired
		add(key)
	}
	if r.media == "text/event-stream" {
		add(header("Last-Event-ID", "The id of the last event that you handled. It overrides from.", positionSchema()))
	}
	if !r.local {
		add(header(positionHeader, "The highest position that your session has seen, from any gateway. No answer is older.", positionSchema()))
	}
}
