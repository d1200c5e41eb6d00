package scenario

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/gateway"
	"tidewater.example/tidewater/trade"
)

// wish is a write as a member thinks of it, before it goes through a door: the SDK, a command or a gateway.
type wish struct {
	member                string
	op                    entry.Op
	id, to, file, drawing string // a replacement is to a number
	bill, expiry          string
	bank                  string // that advises and confirms a credit
	againstPayment        bool
	percent               int
	version               *uint64
	ref                   string
}

func (w wish) pinned() bool { return w.version != nil || w.ref != "" }

func (w wish) number() string { return w.id[strings.Index(w.id, "/")+1:] }

func (w wish) verb() string {
	if w.op == trade.OpFileInstruction {
		return "renew"
	}
	return trade.OpName(w.op)
}

func (w wish) isIssue() bool { return w.op == trade.OpIssueBill || w.op == trade.OpIssueCredit }

// fields returns the wish's arguments, under the names that commands and the gateway have in common.
func (w wish) fields() map[string]string {
	party := cmp.Or(map[entry.Op]string{trade.OpIssueBill: "holder", trade.OpIssueCredit: "beneficiary", trade.OpReplace: "number"}[w.op], "to")
	all := map[string]string{party: w.to, "drawing": w.drawing, "expiry": w.expiry, "advising": w.bank, "confirming": w.bank}
	if w.percent > 0 {
		all["percent"] = fmt.Sprint(w.percent)
	}
	if w.isIssue() {
		all["number"] = w.number()
	}
	for name, value := range all {
		if value == "" {
			delete(all, name)
		}
	}
	return all
}

// reply is what a door answered, and the repeat that the manual calls safe, if there is one.
type reply struct {
	Result   string // saved, refused, not now, unknown or wrong call
	Position uint64
	text     string
	again    func() reply
}

type door func(wish) reply

func (d *desk) sdkDoor() door {
	clients := map[string]*client.Client{}
	var do func(c *client.Client, a client.Action) reply
	do = func(c *client.Client, a client.Action) (r reply) {
		next := a
		done, err := c.Do(d.Context(), a)
		if failed, ok := errors.AsType[*client.ActionError](err); ok {
			r.Result, r.text, next = client.ResultOf(err).String(), err.Error(), failed.Again
		} else {
			r.Result, r.Position = "saved", done.Position
			next.Version, next.Ref, next.HasVersion = done.Event.Version, done.Event.Ref, done.Event.Ref == ""
		}
		if a.HasVersion || a.Ref != "" {
			next = a
		}
		r.again = func() reply { return do(c, next) }
		return r
	}
	return func(w wish) reply {
		if clients[w.member] == nil {
			clients[w.member] = d.client(w.member)
		}
		return do(clients[w.member], w.action())
	}
}

func (w wish) action() client.Action {
	a := client.Action{Event: trade.Event{Op: w.op, Document: w.id, Drawing: w.drawing, Ref: w.ref, ForAmendment: w.op == trade.OpSurrender}}
	share := trade.Whole / 100 * trade.Share(w.percent)
	switch w.op {
	case trade.OpIssueCredit:
		a.Document, a.Beneficiary, a.Cap = w.number(), party(w.to), trade.Whole
		a.Advising, a.Confirming = w.bank, w.bank
	case trade.OpIssueBill:
		a.Document, a.Holder, a.Blank = w.number(), party(w.to), true
	case trade.OpReplace:
		a.NewBills = []client.NewBill{{Number: w.to, Blank: true}}
	case trade.OpTransfer:
		a.Holder = party(w.to)
	case trade.OpEndorse:
		a.Endorsee = party(w.to)
	case trade.OpOffer:
		a.Offer = trade.OfferTerms{To: party(w.to), AgainstPayment: w.againstPayment}
	case trade.OpPutRecord:
		a.Value = []byte("value")
	case trade.OpAmend:
		a.Cap = share
	case trade.OpPresent:
		a.Share = share
	}
	if w.bill != "" {
		a.Bills = []trade.BillVersion{{ID: w.bill}}
	}
	if w.expiry != "" {
		a.Expiry = must(trade.ParseExpiry(w.expiry))
	}
	if w.file != "" {
		a.File = must(document.Parse([]byte(w.file)))
	}
	if w.version != nil {
		a.Version, a.HasVersion = *w.version, true
	}
	return a
}

// commandDoor sends an issue that names no version as a manifest, whose rerun is its repeat.
func (d *desk) commandDoor() door {
	bulkFiles := 0
	return func(w wish) reply {
		if w.file != "" {
			d.write(w.file, w.file)
		}
		if w.op == trade.OpIssueBill && w.version == nil {
			bulkFiles++
			name := fmt.Sprint(bulkFiles, ".csv")
			d.write(name, fmt.Sprintf("file,checksum,number,holder,blank\n%s,%v,%s,%s,yes\n", w.file, must(document.Parse([]byte(w.file))).Checksum, w.number(), w.to))
			return d.runLine(w.member, "tidewater --json bill issue --from "+name, true)
		}
		line := fmt.Sprint("tidewater --json ", trade.KindOf(w.op), " ", strings.Replace(w.verb(), "-for-paper", " --for paper", 1))
		if !w.isIssue() {
			line += " " + w.id
		}
		if w.op == trade.OpPutRecord {
			line += " value"
		} else if w.againstPayment {
			line += " --against-payment"
		}
		if w.op == trade.OpIssueBill || w.op == trade.OpReplace {
			line += " --blank"
		}
		flags := w.fields()
		if flags["file"], flags["bill"], flags["ref"] = w.file, w.bill, w.ref; w.version != nil && w.op != trade.OpIssueCredit {
			flags["version"] = fmt.Sprint(*w.version)
		}
		if w.op == trade.OpSurrender {
			flags["for"] = "amendment"
		}
		for name, value := range flags {
			if value != "" {
				line += " --" + name + " " + value
			}
		}
		return d.runLine(w.member, line, w.pinned())
	}
}

func (d *desk) runLine(member, line string, repeatable bool) reply {
	cmd := d.command(member, line)
	output, _ := cmd.Output() // the exit status is read below
	var printed struct {
		Position, Version uint64
		Ref, Repeat       string
		Results           []struct{ Position uint64 }
	}
	_ = json.Unmarshal(output, &printed) // a wrong call may print nothing
	r := reply{Result: map[int]string{0: "saved", 1: "refused", 2: "wrong call", 3: "not now"}[cmd.ProcessState.ExitCode()], Position: printed.Position, text: line + ": " + string(output)}
	if len(printed.Results) > 0 {
		r.Position = printed.Results[0].Position
	}
	switch {
	case repeatable:
	case printed.Repeat != "":
		line = printed.Repeat
	case printed.Ref != "":
		line += " --ref " + printed.Ref
	case printed.Version > 0:
		line += fmt.Sprint(" --version ", printed.Version-1)
	default:
		return r
	}
	r.again = func() reply { return d.runLine(member, line, true) }
	return r
}

const writeToken = "write-token-of-the-tests"

// gateway serves a member's gateway, and returns a function that posts to it.
func (d *desk) gateway(member string) func(path, key string, body map[string]any) reply {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	g := gateway.New(gateway.Config{Client: d.client(member), Tokens: gateway.Tokens{Write: writeToken}, Patience: time.Minute, Log: slog.Default()})
	ctx, stop := context.WithCancel(context.Background())
	ended, caller := make(chan error), &http.Client{Transport: &http.Transport{}}
	go func() { ended <- g.Serve(ctx, listener) }()
	d.Cleanup(func() {
		caller.CloseIdleConnections()
		stop()
		d.equal("the gateway's end", <-ended, nil)
	})
	var post func(path, key string, body map[string]any) reply
	post = func(path, key string, body map[string]any) reply {
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+listener.Addr().String()+path, bytes.NewReader(must(json.Marshal(body)))))
		request.Header = http.Header{"Authorization": {"Bearer " + writeToken}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
		response, err := caller.Do(request)
		if err != nil {
			return reply{Result: "unknown", text: err.Error()}
		}
		defer response.Body.Close()
		var got struct {
			Result, Detail string
			Verdict, Lock  string
			Position       uint64
			Void           bool
		}
		if err := json.NewDecoder(response.Body).Decode(&got); err != nil {
			return reply{Result: "unknown", text: err.Error()}
		}
		return reply{cmp.Or(got.Result, "saved"), got.Position, fmt.Sprintf("%d %+v", response.StatusCode, got), func() reply { return post(path, key, body) }}
	}
	return post
}

// gatewayDoor names what a request must: a key, and the version of all but an issue.
func (d *desk) gatewayDoor() door {
	posts, keys, reader := map[string]func(string, string, map[string]any) reply{}, 0, d.client("auditor1")
	return func(w wish) reply {
		if posts[w.member] == nil {
			posts[w.member] = d.gateway(w.member)
		}
		body := map[string]any{}
		for name, value := range w.fields() {
			body[name] = value
		}
		if !w.isIssue() {
			body["id"] = w.id
		}
		if w.version != nil && w.op != trade.OpIssueCredit {
			body["version"] = *w.version
		} else if !w.isIssue() && !trade.NamesRef(w.op) {
			body["version"] = d.versionOf(reader, w)
		}
		if file := (map[string]any{"base64": []byte(w.file)}); w.op == trade.OpReplace {
			body["files"], body["bills"] = []any{file}, []any{map[string]any{"number": w.to, "blank": true}}
			delete(body, "number")
		} else if w.file != "" {
			body["file"] = file
		}
		if w.bill != "" {
			body["bills"] = []string{w.bill}
		}
		if w.op == trade.OpSurrender {
			body["for_amendment"] = true
		}
		if w.op == trade.OpIssueBill {
			body["blank"] = true
		}
		if w.op == trade.OpPutRecord {
			body["value"] = []byte("value")
		} else if w.againstPayment {
			body["against_payment"] = true
		}
		keys++
		return posts[w.member](fmt.Sprint("/v1/", trade.KindOf(w.op), "s/", w.verb()), cmp.Or(w.ref, fmt.Sprint("key-", keys)), body)
	}
}

// versionOf returns the present version of a wish's document, which is 0 before its issue.
func (d *desk) versionOf(reader *client.Client, w wish) uint64 {
	kind := trade.KindOf(w.op)
	row := must(reader.Get(d.Context(), client.Read{}, trade.Key(kind, w.id))).Values[0]
	if row == nil {
		return 0
	}
	return must(trade.DecodeHistory(kind, row)).Version
}
