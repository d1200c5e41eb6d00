package client_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

const trip = 2 * time.Millisecond

// busyRows are fake nodes whose ledger grows before each read, and whose rows change with every entry. So no two
// nodes answer from the same size unless they are asked to. It is guarded by fakes.mu.
type busyRows struct {
	*fakes
	calls []string        // the node of each read
	old   map[string]bool // they claim to lack the calls Hello and At
	quiet bool            // the rows stay as they are
	liar  string
	lie   func(call *fakeCall, truth *protocol.ListReply) (answered bool)
}

// doubting runs a story with the client of a member that owns no node, and lists none. near is its nearest node.
func doubting(t *testing.T, near string, setUp func(*busyRows), story func(t *testing.T, f *busyRows, c *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := &busyRows{fakes: newFakes(t)}
		f.member, f.trusted, f.onCall = "insurer1", nil, f.read
		f.roundTrip, f.near = 20*trip, map[string]time.Duration{near: trip}
		if near == "" {
			f.roundTrip = trip
		}
		if setUp != nil {
			setUp(f)
		}
		c := f.open("", client.Options{})
		time.Sleep(5 * time.Second)
		story(t, f, c)
	})
}

func (f *busyRows) rowsAt(size uint64) []protocol.Row {
	if f.quiet {
		size = 0
	}
	return []protocol.Row{{Key: []byte("a"), Value: fmt.Append(nil, "first at ", size)}, {Key: []byte("b"), Value: fmt.Append(nil, "second at ", size)}}
}

func (f *busyRows) read(call *fakeCall) bool {
	var size uint64
	kind, body := call.Kind, call.Body
	switch {
	case f.old[call.node] && (kind == protocol.KindHello || kind == protocol.KindAt):
		call.fail(protocol.CodeInvalid)
		return true
	case kind == protocol.KindAt:
		at := must(protocol.ParseAt(call.Body))
		kind, body, size = at.Kind, at.Call, at.Size
	case kind == protocol.KindConsistency:
		call.reply(protocol.JSON(protocol.ConsistencyReply{Certificate: f.certify(f.set)}))
		return true
	case kind != protocol.KindGet && kind != protocol.KindScan:
		return false
	default:
		f.appendRoot()
		if size = f.tree.Size(); kind == protocol.KindGet {
			size = max(size, must(protocol.ParseGet(body)).MinSize)
		}
	}
	f.calls = append(f.calls, call.node)
	reply := &protocol.ListReply{ScanReply: protocol.ScanReply{Size: size, Time: entry.Time(size), Rows: f.rowsAt(size)}}
	switch {
	case call.node == f.liar && f.lie(call, reply):
	case call.node != f.liar && size > f.tree.Size():
		time.AfterFunc(250*time.Millisecond, func() { f.change(func() { call.fail(protocol.CodeUnavailable) }) })
	case kind == protocol.KindScan:
		call.reply(&reply.ScanReply)
	default:
		get := &protocol.GetReply{Size: reply.Size, Time: reply.Time, Values: make([][]byte, 2)}
		for _, row := range reply.Rows {
			get.Values[row.Key[0]-'a'] = row.Value
		}
		get.Values = get.Values[:len(must(protocol.ParseGet(body)).Keys)]
		call.reply(get)
	}
	return true
}

// expectTruth makes a get and a scan, each of which must be fresh and exact, and take no longer than a limit.
func (f *busyRows) expectTruth(c *client.Client, read client.Read, limit time.Duration) {
	f.t.Helper()
	for _, ask := range []func() (*client.Page, error){
		func() (*client.Page, error) { return c.Scan(f.t.Context(), read, []byte("k"), nil, 0) },
		func() (*client.Page, error) {
			got, err := c.Get(f.t.Context(), read, []byte("a"), []byte("b"))
			if err != nil {
				return nil, err
			}
			return &client.Page{Position: got.Position, Time: got.Time, Rows: []client.Row{{Key: []byte("a"), Value: got.Values[0]}, {Key: []byte("b"), Value: got.Values[1]}}}, nil
		},
	} {
		began, floor := time.Now(), f.size()
		page, err := ask()
		if err != nil {
			f.t.Fatal(err)
		}
		size := page.Position + 1
		if size < floor || size > f.size() || c.Position() >= f.size() || page.Time != entry.Time(size) || page.More || fmt.Sprint(page.Rows) != fmt.Sprint(f.rowsAt(size)) {
			f.t.Errorf("a read that began at size %d gave %q at size %d and time %d", floor, page.Rows, size, page.Time)
		}
		if took := time.Since(began); took > limit {
			f.t.Errorf("a read took %v", took)
		}
	}
}

func (f *fakes) size() (size uint64) {
	f.change(func() { size = f.tree.Size() })
	return size
}

func (f *busyRows) countCalls(during func()) (nodes []string) {
	f.change(func() { f.calls = nil })
	during()
	f.change(func() { nodes = f.calls })
	return nodes
}

// lies are what one node may do with the true answer to a read.
func (f *busyRows) lies() map[string]func(*fakeCall, *protocol.ListReply) bool {
	edit := func(change func(*protocol.ListReply)) func(*fakeCall, *protocol.ListReply) bool {
		return func(_ *fakeCall, r *protocol.ListReply) bool { change(r); return false }
	}
	fail := func(code protocol.Code) func(*fakeCall, *protocol.ListReply) bool {
		return func(call *fakeCall, _ *protocol.ListReply) bool { call.fail(code); return true }
	}
	return map[string]func(*fakeCall, *protocol.ListReply) bool{
		"makes up a row":    edit(func(r *protocol.ListReply) { r.Rows[0].Value = []byte("made up") }),
		"omits a row":       edit(func(r *protocol.ListReply) { r.Rows = r.Rows[1:] }),
		"inflates its size": edit(func(r *protocol.ListReply) { r.Size = 1 << 40 }),
		"shrinks its size":  edit(func(r *protocol.ListReply) { r.Size-- }),
		"moves its time":    edit(func(r *protocol.ListReply) { r.Time += 1 << 30 }),
		"gives an old state": edit(func(r *protocol.ListReply) {
			r.Size -= 2
			r.Time, r.Rows = entry.Time(r.Size), f.rowsAt(r.Size)
		}),
		"calls it invalid": fail(protocol.CodeInvalid),
		"forbids it":       fail(protocol.CodeForbidden),
		"does not find it": fail(protocol.CodeNotFound),
		"says nothing":     func(*fakeCall, *protocol.ListReply) bool { return true },
		"never confirms":   func(call *fakeCall, _ *protocol.ListReply) bool { return call.Kind == protocol.KindAt },
	}
}

func TestOneNodeCannotFalsifyARead(t *testing.T) {
	for name := range new(busyRows).lies() {
		for _, liar := range []string{"n1", "n2"} { // the leader, and a follower
			for _, seemsOld := range []bool{false, true} {
				t.Run(fmt.Sprint(liar, " ", name, " ", seemsOld), func(t *testing.T) {
					doubting(t, liar, func(f *busyRows) { f.old = map[string]bool{liar: seemsOld} }, func(_ *testing.T, f *busyRows, c *client.Client) {
						f.change(func() { f.liar, f.lie = liar, f.lies()[name] })
						for range 3 {
							f.expectTruth(c, client.Read{}, time.Second)
						}
					})
				})
			}
		}
	}
}

func TestALiarThatHasBeenOutvotedCostsLaterReadsNothing(t *testing.T) {
	doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() { f.liar, f.lie = "n2", f.lies()["makes up a row"] })
		f.expectTruth(c, client.Read{}, time.Second)
		if asked := f.countCalls(func() { f.expectTruth(c, client.Read{}, 2*f.roundTrip) }); slices.Contains(asked, "n2") {
			t.Errorf("the next reads went to %v", asked)
		}
	})
}

func TestAReadThatNamesALiarGetsNoAnswer(t *testing.T) {
	doubting(t, "", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		if asked := f.countCalls(func() { f.expectTruth(c, client.Read{Node: "n2"}, 2*trip) }); !slices.Contains(asked, "n2") {
			t.Errorf("a read at n2 went to %v", asked)
		}
		for _, lie := range []string{"makes up a row", "inflates its size"} {
			f.change(func() { f.liar, f.lie = "n2", f.lies()[lie] })
			began := time.Now()
			_, err := c.Get(t.Context(), client.Read{Node: "n2"}, []byte("a"), []byte("b"))
			if wantError(t, err, client.NotNow, client.RuleUnconfirmed, false); time.Since(began) > 11*time.Second {
				t.Errorf("it took %v", time.Since(began))
			}
		}
	})
}

func TestOneNodeCannotBlockASession(t *testing.T) {
	doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		save(t, c, record(1))
		f.change(func() {
			f.liar, f.lie = "n2", f.lies()["inflates its size"]
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if call.node != "n2" {
					call.answer(f.save(q))
					return
				}
				call.answer(&protocol.WriteReply{Size: 1 << 40, Results: []protocol.Result{{Outcome: protocol.NotNow, Rule: "not-found"}}}, f.certify(f.set))
			}
		})
		for _, read := range []client.Read{{Node: "n2"}, {Node: "n2", Stale: true}} {
			if _, err := c.Get(t.Context(), read, []byte("a"), []byte("b")); client.ResultOf(err) != client.NotNow {
				t.Errorf("%+v: %v", read, err)
			}
			time.Sleep(time.Minute)
		}
		save(t, c, record(2))
		for _, read := range []client.Read{{Stale: true}, {}, {Node: "n1"}, {Node: "n1", Stale: true}} {
			time.Sleep(time.Minute) // the liar is the first choice again
			f.expectTruth(c, read, time.Second)
		}
	})
}

func TestABusyListTakesTwoRoundsAtMost(t *testing.T) {
	doubting(t, "", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		for range 20 {
			if asked := f.countCalls(func() { f.expectTruth(c, client.Read{}, 2*trip) }); len(asked) != 2*3 {
				t.Errorf("two reads went to %v", asked)
			}
		}
	})
}

func TestAReadAtATrustedNodeIsOneCall(t *testing.T) {
	for name, trust := range map[string]func(*busyRows){
		"own":    func(f *busyRows) { f.member = f.Node("n3").Owner },
		"listed": func(f *busyRows) { f.trusted = []string{"n3"} },
	} {
		doubting(t, "", trust, func(t *testing.T, f *busyRows, c *client.Client) {
			for _, read := range []client.Read{{}, {Stale: true}, {Node: "n3"}} {
				if asked := f.countCalls(func() { f.expectTruth(c, read, trip) }); !slices.Equal(asked, []string{"n3", "n3"}) {
					t.Errorf("%s: two reads, %+v, went to %v", name, read, asked)
				}
			}
			f.change(func() { f.paused["n3"], f.liar, f.lie = true, "n1", f.lies()["makes up a row"] })
			time.AfterFunc(3*time.Second, func() { f.change(func() { f.paused["n3"] = false }) })
			f.expectTruth(c, client.Read{}, 5*time.Second) // the other two cannot agree, so the read waits for its own
		})
	}
}

func TestCheckedReadsGoOnWhileAnyOneNodeFails(t *testing.T) {
	faults := map[string]func(f *busyRows, node string){
		"dead":   func(f *busyRows, node string) { f.dead[node] = true },
		"paused": func(f *busyRows, node string) { f.paused[node] = true },
		"cut off": func(f *busyRows, node string) {
			f.astray, f.liar, f.lie = map[string]bool{node: true}, node, f.lies()["says nothing"]
		},
	}
	for name, fault := range faults {
		for _, node := range []string{"n1", "n2", "n3"} {
			t.Run(node+" "+name, func(t *testing.T) {
				doubting(t, "n2", nil, func(_ *testing.T, f *busyRows, c *client.Client) {
					if f.change(func() { fault(f, node) }); node == f.leader {
						time.AfterFunc(300*time.Millisecond, func() { f.elect("n3") })
					}
					f.expectTruth(c, client.Read{}, 700*time.Millisecond)
					f.expectTruth(c, client.Read{}, 2*f.roundTrip)
				})
			})
		}
	}
}

func TestAClientThatReachesOneUntrustedNodeIsToldHowToTrustIt(t *testing.T) {
	doubting(t, "", func(f *busyRows) { f.dead["n1"], f.dead["n3"] = true, true }, func(t *testing.T, f *busyRows, c *client.Client) {
		save(t, c, record(1))
		f.expectTruth(c, client.Read{Stale: true}, 2*trip)
		_, unread := c.Get(t.Context(), client.Read{}, []byte("a"), []byte("b"))
		f.change(func() {
			f.onWrite = func(call *fakeCall, _ *entry.Request) { call.deny(protocol.Refused, trade.RuleNotHolder) }
		})
		_, unwritten := c.Write(t.Context(), record(2))
		for _, err := range []error{unread, unwritten} {
			if wantError(t, err, client.NotNow, client.RuleUnconfirmed, false); !strings.Contains(err.Error(), `add "trust": ["n2"] to profile.json`) {
				t.Error(err)
			}
		}
	})
}

func TestOneNodeCannotFalsifyAMembersFeed(t *testing.T) {
	for name, lie := range map[string]func(call *fakeCall, page *protocol.EventsReply, from uint64){
		"omits an event": func(_ *fakeCall, p *protocol.EventsReply, _ uint64) {
			p.Entries, p.Positions, p.Keys = p.Entries[1:], p.Positions[1:], p.Keys[1:]
		},
		"alters an event": func(_ *fakeCall, p *protocol.EventsReply, _ uint64) { p.Entries[0] = []byte("made up") },
		"alters a key":    func(_ *fakeCall, p *protocol.EventsReply, _ uint64) { p.Keys[0] = 77 },
		"passes over all": func(_ *fakeCall, p *protocol.EventsReply, _ uint64) { p.Entries, p.Positions, p.Keys = nil, nil, nil },
		"crawls": func(_ *fakeCall, p *protocol.EventsReply, _ uint64) {
			p.Next, p.Entries, p.Positions, p.Keys = p.Positions[0]+1, p.Entries[:1], p.Positions[:1], p.Keys[:1]
		},
		"has nothing new": func(_ *fakeCall, p *protocol.EventsReply, from uint64) {
			p.Next, p.Entries, p.Positions, p.Keys = from, nil, nil, nil
		},
		"claims a loss": func(call *fakeCall, p *protocol.EventsReply, _ uint64) {
			call.send(protocol.AcceptedLoss(time.Second, p.Next).Append(protocol.Begin(nil, protocol.KindFailure, call.Call)))
			call.Call = 0
		},
	} {
		for _, near := range []string{"n2", "n3"} { // so that the liar is asked first, or may be asked second
			doubting(t, near, nil, func(t *testing.T, f *busyRows, c *client.Client) {
				for i := range 60 {
					save(t, c, record(i))
				}
				var want []client.Entry
				f.change(func() {
					for position, e := range f.entries {
						if entry.KindOf(e) == entry.KindWrite {
							want = append(want, client.Entry{Position: uint64(position), Bytes: e})
						}
					}
					f.onCall = func(call *fakeCall) bool {
						if call.Kind != protocol.KindEvents {
							return f.read(call)
						}
						page, from := f.page(call), must(protocol.ParseEvents(call.Body)).From
						page.Entries, page.Keys = nil, nil
						for _, e := range want {
							if e.Position >= from && e.Position < page.Next {
								page.Entries, page.Positions, page.Keys = append(page.Entries, e.Bytes), append(page.Positions, e.Position), append(page.Keys, 0)
							}
						}
						if call.node == "n2" {
							lie(call, page, from)
						}
						call.reply(page)
						return true
					}
				})
				began, next := time.Now(), 0
				for e, err := range c.Feed(within(t, time.Minute), client.Query{Member: "insurer1", Limit: 30}) {
					if err != nil || fmt.Sprint(e) != fmt.Sprint(want[next]) {
						t.Fatalf("a node that %s: event %d is %+v, %v", name, next, e, err)
					}
					if next++; next == len(want) {
						break
					}
				}
				if took := time.Since(began); took > time.Second {
					t.Errorf("a node that %s: the feed took %v", name, took)
				}
			})
		}
	}
}

func TestALossOrAMissingPositionNeedsASecondNodesWord(t *testing.T) {
	for _, failure := range []*protocol.Failure{protocol.AcceptedLoss(time.Second, 9), {Code: protocol.CodeNotFound}, {Code: protocol.CodeInvalid}, {Code: protocol.CodeForbidden}} {
		doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
			ask := func(others *protocol.Failure) error {
				f.change(func() {
					f.onCall = func(call *fakeCall) bool {
						said := map[bool]*protocol.Failure{true: failure, false: others}[call.node == "n1"]
						if call.Kind != protocol.KindReceipt || said == nil {
							return false
						}
						call.send(said.Append(protocol.Begin(nil, protocol.KindFailure, call.Call)))
						return true
					}
				})
				_, err := c.Receipt(t.Context(), 1)
				return err
			}
			if err := ask(nil); err != nil {
				t.Errorf("the leader alone says %v: %v", failure.Code, err)
			}
			if err := ask(&protocol.Failure{Code: protocol.CodeBusy}); client.ResultOf(err) != client.NotNow || client.IsLost(err) {
				t.Errorf("the leader says %v, and the others are busy: %v", failure.Code, err)
			}
			began, err := time.Now(), ask(failure)
			if err == nil || time.Since(began) > 2*time.Second || client.IsLost(err) != (failure.Detail != "") {
				t.Errorf("all say %v: after %v: %v", failure.Code, time.Since(began), err)
			}
		})
	}
}

func TestOneNodeCannotMakeUpARefusal(t *testing.T) {
	const trueReason = "only its holder may transfer it: bank2 holds it"
	type told struct{ rule, reason string } // an empty rule saves the write
	for name, test := range map[string]struct{ liar, honest, want told }{
		"of a valid write":     {liar: told{rule: trade.RuleNotHolder}},
		"as a conflict":        {liar: told{rule: trade.RuleConflict}},
		"of a wrong key":       {liar: told{rule: "wrong-key"}},
		"of the whole request": {liar: told{rule: "invalid"}},
		"under another rule":   {told{rule: trade.RuleConflict}, told{trade.RuleNotHolder, trueReason}, told{trade.RuleNotHolder, trueReason}},
		"for another reason": {
			told{trade.RuleNotHolder, "only its holder may transfer it: bank3 holds it"}, told{trade.RuleNotHolder, trueReason},
			told{trade.RuleNotHolder, "only its holder may transfer it"},
		},
		"or deny a true one": {told{rule: "not now"}, told{trade.RuleNotHolder, trueReason}, told{trade.RuleNotHolder, trueReason}},
	} {
		entryNode := map[bool]string{false: "n1", true: "n2"}[test.liar.rule == "not now"] // which is one node's word at the entry node
		doubting(t, entryNode, nil, func(t *testing.T, f *busyRows, c *client.Client) {
			f.change(func() {
				f.onWrite = func(call *fakeCall, q *entry.Request) {
					says := map[bool]told{true: test.liar, false: test.honest}[call.node == "n1"]
					switch result := (protocol.Result{Outcome: protocol.Refused, Rule: says.rule, Reason: says.reason}); says.rule {
					case "":
						call.answer(f.save(q))
					case "invalid":
						call.fail(protocol.CodeInvalid)
					case "not now":
						call.deny(protocol.NotNow, trade.RuleNotFound)
					default:
						call.answer(&protocol.WriteReply{Size: f.tree.Size(), Results: []protocol.Result{result}}, f.certify(f.set))
					}
				}
			})
			began := time.Now()
			_, err := c.Write(t.Context(), record(1))
			if test.want.rule != "" {
				wantError(t, err, client.Refused, test.want.rule, false)
			}
			if got := cmp.Or(err, context.Canceled).Error(); err != nil && got != "refused: "+test.want.reason || time.Since(began) > time.Second {
				t.Errorf("a refusal %s: after %v: %v", name, time.Since(began), err)
			}
		})
	}
}

func TestASavedWriteDoesNotWaitForTheCheckOfARefusalBesideIt(t *testing.T) {
	doubting(t, "n1", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if len(q.Bodies) == 2 {
					reply, certificate := f.save(q)
					reply.Proof, reply.Results[1] = f.path(reply.Results[0].Position), protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict}
					call.answer(reply, certificate)
				}
			}
		})
		began, results := time.Now(), make(chan error, 2)
		c.Submit(t.Context(), records(2), func(_ int, _ *client.Saved, err error) { results <- err })
		if err := <-results; err != nil || time.Since(began) > trip {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Second)
		_ = c.Close()
		if err := <-results; client.ResultOf(err) == client.Refused || err == nil {
			t.Errorf("the refusal that nobody confirmed ends as %v", err)
		}
	})
}

func TestOneNodesClockExpiresNoCredit(t *testing.T) {
	doubting(t, "n1", func(f *busyRows) { f.ahead = map[string]time.Duration{"n1": time.Hour} }, func(t *testing.T, f *busyRows, c *client.Client) {
		if ahead := c.PresentTime() - f.now(); ahead > 1000 || ahead < -1000 {
			t.Errorf("the client's ledger time is %d ms ahead", ahead)
		}
	})
}

func TestANodeThatClaimsToLeadCapturesNoCall(t *testing.T) {
	for _, term := range []uint64{1, 1 << 40} {
		for _, lie := range []string{"makes up a row", "says nothing"} {
			doubting(t, "", nil, func(t *testing.T, f *busyRows, c *client.Client) {
				f.change(func() {
					f.outlooks, f.liar, f.lie = map[string]protocol.Outlook{"n2": {Term: term, Leader: "n2"}}, "n2", f.lies()[lie]
					f.onWrite = func(call *fakeCall, q *entry.Request) {
						if call.node != "n2" {
							call.answer(f.save(q))
						}
					}
				})
				for i := range 5 {
					time.Sleep(time.Minute)
					f.expectTruth(c, client.Read{}, time.Second)
					if _, wait := save(t, c, record(i)); wait > time.Second {
						t.Errorf("a write waited %v", wait)
					}
				}
			})
		}
	}
}

func TestWritesEnterAtTheMembersOwnNodeIfItIsAsNearAsAnotherFollower(t *testing.T) {
	for range 10 {
		doubting(t, "n2", func(f *busyRows) { f.member, f.near["n3"] = f.Node("n3").Owner, trip }, func(t *testing.T, f *busyRows, c *client.Client) {
			if save(t, c, record(1)); f.entered[0] != "n3" {
				t.Errorf("the write entered at %s", f.entered[0])
			}
		})
	}
}
