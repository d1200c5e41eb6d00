package gateway

import (
	"reflect"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// ownBodies has the routes of the events whose input is trade.OwnInput.
func ownBodies() map[entry.Op]func(trade.Definition) *route {
	return map[entry.Op]func(trade.Definition) *route{
		trade.OpIssueBill:       event[NewBill],
		trade.OpTransfer:        event[Transfer],
		trade.OpEndorse:         event[Endorsement],
		trade.OpRelease:         event[Release],
		trade.OpSurrender:       event[Surrender],
		trade.OpAcceptSurrender: event[Acceptance],
		trade.OpCertify:         event[Certification],
		trade.OpReplace:         event[Replacement],
		trade.OpReimburse:       event[Reimbursement],
		trade.OpOffer:           event[NewOffer],
		trade.OpTake:            event[Taking],
		trade.OpIssueCredit:     event[NewCredit],
		trade.OpAmend:           event[NewTerms],
		trade.OpPresent:         event[Presentation],
		trade.OpHonour:          event[Honour],
		trade.OpPutRecord:       event[NewValue],
		trade.OpApprove:         event[InstructionApproval],
	}
}

func eventRoutes() (routes []*route) {
	for _, d := range trade.Definitions() {
		routes = append(routes, routeOf(d))
	}
	return routes
}

func routeOf(d trade.Definition) *route {
	switch plain, ofDrawing := d.Input == trade.NoInput, trade.ActsOnDrawing(d.Op); {
	case d.Input == trade.OwnInput && ownBodies()[d.Op] != nil:
		return ownBodies()[d.Op](d)
	case plain && d.Kind == trade.KindInstruction:
		return event[OfInstruction](d)
	case plain && ofDrawing:
		return event[OfDrawing](d)
	case plain && trade.NamesVersion(d.Op):
		return event[Versioned](d)
	case d.Input == trade.NoticeInput && ofDrawing:
		return event[Refusal](d)
	case d.Input == trade.FileInput && !ofDrawing && trade.NamesRef(d.Op):
		return event[Note](d)
	}
	panic("no body fits the request of " + d.Operation)
}

// event returns the route for one op of package trade. Its preview has a path of its own, and is not asked for by
// a header, since a proxy or an older gateway that ignored the header would save the write.
func event[In any, Body filler[In]](d trade.Definition) *route {
	path, key := d.Kind.String()+"s/"+d.Verb, keyRequired
	if !trade.NamesRef(d.Op) {
		key = keyUnused
	} else if trade.NamesVersion(d.Op) {
		key = keyOrVersion
	}
	r := post(writeScope, "/v1/"+path, d.Operation, d.Help+".", withAction[In, Body](d.Op, (*call).save)).keyed(key)
	r.preview = post(writeScope, "/v1/preview/"+path, d.Operation+"Preview", "What "+d.Operation+" would do. It signs and saves nothing.",
		withAction[In, Body](d.Op, (*call).preview)).keyed(key).on(pageLane).dryly()
	return r
}

// Forms describes the request of every event.
type Forms struct {
	Forms []Form `json:"forms"`
}

// Form is the request of one event.
type Form struct {
	Event        string      `json:"event" doc:"Such as bill.transfer, as in a step."`
	Path         string      `json:"path"`
	Help         string      `json:"help"`
	NamesVersion bool        `json:"names_version" doc:"Its request has the version of the document, and otherwise an Idempotency-Key."`
	OfDrawing    bool        `json:"of_drawing" doc:"Its request names a drawing that has been presented."`
	Inputs       []FormInput `json:"inputs" doc:"What a clerk gives: all of the request but its id, version, drawing, for, even_if_unreadable and for_approval."`
}

// FormInput is one field of a request.
type FormInput struct {
	Name     string `json:"name"`
	Type     string `json:"type" enum:"text,party,file,files,flag,number,list"`
	Required bool   `json:"required"`
	Help     string `json:"help"`
}

func (*call) forms(*struct{}) (*Forms, error) {
	var all Forms
	for _, d := range trade.Definitions() {
		r := routeOf(d)
		form := Form{stepName(d.Op), r.path, r.summary, trade.NamesVersion(d.Op), trade.ActsOnDrawing(d.Op), []FormInput{}}
		for _, f := range fieldsOf(r.in) {
			if !slices.Contains([]string{"id", "version", "for", "for_approval", "even_if_unreadable"}, f.name) && (f.name != "drawing" || !form.OfDrawing) {
				form.Inputs = append(form.Inputs, FormInput{f.name, inputType(f.Type), f.required, f.Tag.Get("doc")})
			}
		}
		all.Forms = append(all.Forms, form)
	}
	return &all, nil
}

func inputType(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[party]():
		return "party"
	case t == reflect.TypeFor[*File]():
		return "file"
	case t == reflect.TypeFor[[]*File]():
		return "files"
	case t.Kind() == reflect.Bool:
		return "flag"
	case t.Kind() == reflect.Uint64:
		return "number"
	case t.Kind() == reflect.Slice && t != reflect.TypeFor[[]byte]():
		return "list"
	}
	return "text"
}
