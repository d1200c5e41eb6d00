package node_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// costly is a flood that one member can keep up, of the costliest input that is known for some kinds of write.
type costly struct {
	name   string
	member string
	// prepare returns the writes of each round of the flood. A round builds on those before it.
	prepare func(s *stage) (round func(i int) []entry.Write)
	// Each of these kinds is saved, or meets this rule. A repeat meets "earlier".
	ops  []entry.Op
	rule string
}

const (
	flooder = "bank5"
	carrier = "shipper1"
)

var costliest = []costly{
	{"moves of large bills", flooder, func(s *stage) func(int) []entry.Write {
		return s.onLargeBills(4, func(id string, version uint64, _ int) []entry.Write {
			self := trade.Party{Member: flooder}
			return []entry.Write{
				trade.Transfer(id, version, self), trade.Endorse(id, version+1, trade.Endorsement{Endorsee: self}),
				trade.Pledge(id, version+2), trade.Release(id, version+3, trade.Party{}),
			}
		})
	}, []entry.Op{trade.OpTransfer, trade.OpEndorse, trade.OpPledge, trade.OpRelease}, ""},

	{"surrenders of large bills", carrier, func(s *stage) func(int) []entry.Write {
		round := s.onLargeBills(5, func(id string, version uint64, _ int) []entry.Write {
			return []entry.Write{
				trade.Surrender(id, version+1, true), trade.RejectSurrender(id, version+2, carrier),
				trade.Surrender(id, version+3, true), trade.AcceptSurrender(id, version+4, carrier),
				trade.IssueBill(id, version+5, trade.BillTerms{Commitment: commitment, Holder: trade.Party{Member: carrier}}),
			}
		})
		s.returnLargeBills()
		return round
	}, []entry.Op{trade.OpSurrender, trade.OpRejectSurrender, trade.OpAcceptSurrender, trade.OpIssueBill}, ""},

	{"offers of large bills that come to nothing", flooder, func(s *stage) func(int) []entry.Write {
		return s.onLargeBills(7, func(id string, version uint64, _ int) []entry.Write {
			return inTurn(id, version, offer("a", false), trade.Event{Op: trade.OpDecline}, offer("a", false), trade.Event{Op: trade.OpRetract},
				offer("a", true), trade.Event{Op: trade.OpTake}, trade.Event{Op: trade.OpUnwind})
		})
	}, []entry.Op{trade.OpOffer, trade.OpDecline, trade.OpRetract, trade.OpUnwind}, ""},

	{"sales of large bills", flooder, func(s *stage) func(int) []entry.Write {
		return s.onLargeBills(3, func(id string, version uint64, i int) []entry.Write {
			sale := offer(fmt.Sprint(i), true)
			return inTurn(id, version, sale, trade.Event{Op: trade.OpTake}, trade.Event{Op: trade.OpPaid, Holder: sale.Offer.To})
		})
	}, []entry.Op{trade.OpTake, trade.OpPaid}, ""},

	{"switches of large bills to paper", carrier, func(s *stage) func(int) []entry.Write {
		round := s.onLargeBills(2, func(id string, version uint64, _ int) []entry.Write {
			return inTurn(id, version+1, trade.Event{Op: trade.OpSurrenderForPaper}, trade.Event{Op: trade.OpRejectSurrender, Surrenderer: carrier})
		})
		s.returnLargeBills()
		return round
	}, []entry.Op{trade.OpSurrenderForPaper}, ""},

	{"returns of large bills", flooder, func(s *stage) func(int) []entry.Write {
		return s.onLargeBills(0, func(id string, version uint64, _ int) []entry.Write {
			return []entry.Write{trade.Return(id, version, trade.Restored{})}
		})
	}, []entry.Op{trade.OpReturn}, trade.RuleNotReturnable},

	{"splits of large bills", carrier, func(s *stage) func(int) []entry.Write {
		s.growBills()
		s.returnLargeBills()
		old := s.bills(largeVersion + 1)[0]
		return func(i int) []entry.Write {
			parts := make([]trade.IssuedBill, trade.MaxBills-1)
			for j := range parts {
				parts[j] = trade.IssuedBill{ID: fmt.Sprintf("%s/%d-%d", carrier, i, j), Commitment: trade.Commitment{byte(j)}, Holder: trade.Party{Member: carrier}}
			}
			from := old
			if i > 0 {
				from = trade.BillVersion{ID: fmt.Sprintf("%s/%d-0", carrier, i-1), Version: 1}
			}
			return []entry.Write{trade.Surrender(from.ID, from.Version, true), trade.Replace([]trade.BillVersion{{ID: from.ID, Version: from.Version + 1}}, parts)}
		}
	}, []entry.Op{trade.OpReplace}, ""},

	{"keeping of bills that are not locked", flooder, func(s *stage) func(int) []entry.Write {
		s.issueBills()
		s.save(flooder, s.payment(0)...)
		return func(i int) []entry.Write {
			return []entry.Write{trade.Keep(creditID(0), fmt.Sprint(i), "0", s.bills(3))}
		}
	}, []entry.Op{trade.OpKeep}, trade.RuleNotHolder},

	{"large instructions", flooder, func(*stage) func(int) []entry.Write {
		return func(i int) []entry.Write {
			filing := trade.FileInstruction(flooder, 0, largeFiled(i).Write())
			return []entry.Write{filing, trade.CancelInstruction(filing.Document, 1)}
		}
	}, []entry.Op{trade.OpFileInstruction, trade.OpCancelInstruction}, ""},

	{"approvals of large writes that nobody has filed", flooder, func(*stage) func(int) []entry.Write {
		return func(i int) []entry.Write {
			e := largeFiled(i)
			e.Approval = &trade.Approval{FiledBy: 2, ApprovedBy: 1, Version: 1}
			return []entry.Write{e.Write()}
		}
	}, []entry.Op{trade.OpPutRecord}, trade.RuleNotFound},

	{"the op that no entry has", flooder, func(*stage) func(int) []entry.Write {
		return always(entry.Write{Op: trade.OpApprove, Document: flooder + "/ID"})
	}, []entry.Op{trade.OpApprove}, trade.RuleMalformed},

	{"long limits of every key", flooder, func(s *stage) func(int) []entry.Write {
		var change governance.ControlChange
		long := slices.Repeat([]string{"bill.event"}, 46)
		for i := range governance.MaxWriterKeys - 1 {
			s.save(flooder, governance.AddKey(governancetest.ProveKey(s.ledger, flooder, newKey(i))))
			change.Keys = append(change.Keys, governance.KeyLimits{Key: uint32(2 + i), Limits: governance.Limits{Writes: long, Approves: long}})
		}
		return func(i int) []entry.Write { return []entry.Write{governance.ChangeControls(fmt.Sprint(i), change)} }
	}, []entry.Op{governance.OpChangeControls}, ""},

	{"the largest reading keys, of several members", flooder, func(s *stage) func(int) []entry.Write {
		publish := func(i int) entry.Write {
			return governance.PublishKeys(fmt.Sprint("keys", i), governance.SealingKeys{ReadingKey: slices.Repeat([]byte{byte(i)}, governance.MaxReadingKeySize)})
		}
		for _, member := range []string{"bank1", "bank2", "bank3", "bank4", carrier} {
			s.save(member, publish(0))
		}
		return func(i int) []entry.Write { return []entry.Write{publish(i)} }
	}, []entry.Op{governance.OpPublishKeys}, ""},

	{"notes on large bills", flooder, func(s *stage) func(int) []entry.Write {
		return s.onLargeBills(0, func(id string, _ uint64, i int) []entry.Write {
			return []entry.Write{trade.NoteBill(id, fmt.Sprint("note", i), commitment)}
		})
	}, []entry.Op{trade.OpNoteBill}, ""},

	{"certificates of strangers' bills", flooder, func(*stage) func(int) []entry.Write {
		return func(i int) []entry.Write {
			return []entry.Write{trade.Certify(fmt.Sprintf("c%031d/N", i), fmt.Sprint(i), trade.Claim{})}
		}
	}, []entry.Op{trade.OpCertify}, ""},

	{"presentations of large bills", flooder, func(s *stage) func(int) []entry.Write {
		s.growBills()
		credit := s.issueCredit(-1)
		return func(i int) []entry.Write {
			version := largeVersion + 2*uint64(i)
			return []entry.Write{
				s.drawing(trade.OpPresent, credit, i, version), s.drawing(trade.OpRefuse, credit, i, 0), s.drawing(trade.OpWithdraw, credit, i, version+1),
			}
		}
	}, []entry.Op{trade.OpPresent, trade.OpRefuse, trade.OpWithdraw}, ""},

	{"payments that make bills large", flooder, func(s *stage) func(int) []entry.Write {
		s.issueBills()
		return func(i int) []entry.Write { // from the 65th on they are refused
			credit := creditID(i)
			return append(s.payment(i), s.drawing(trade.OpSettle, credit, 0, 0))
		}
	}, []entry.Op{trade.OpHonour, trade.OpSettle}, ""},

	{"answers to a large drawing", flooder, func(s *stage) func(int) []entry.Write {
		s.issueBills()
		s.save(flooder, s.payment(0)...)
		return func(i int) []entry.Write {
			return []entry.Write{trade.Reimburse(creditID(0), fmt.Sprint("r", i), "0"), trade.Dispute(creditID(0), fmt.Sprint("d", i), "0", commitment)}
		}
	}, []entry.Op{trade.OpReimburse, trade.OpDispute}, trade.RuleSameParty},

	{"presentations of bills at other versions", flooder, func(s *stage) func(int) []entry.Write {
		s.growBills()
		credit := s.issueCredit(-1)
		return func(i int) []entry.Write { return []entry.Write{s.drawing(trade.OpPresent, credit, i, 1000)} }
	}, []entry.Op{trade.OpPresent}, trade.RuleFutureVersion},

	{"lives of credits", flooder, func(s *stage) func(int) []entry.Write {
		return func(i int) []entry.Write {
			id, terms := creditID(i), s.terms()
			parties := trade.CreditParties{Beneficiary: trade.Party{Member: flooder}, Advising: flooder}
			return []entry.Write{
				trade.IssueCredit(id, parties, terms), trade.Advise(id, 1), trade.Amend(id, 2, terms), trade.RejectAmendment(id, 3),
				trade.NoteCredit(id, fmt.Sprint(i), commitment), trade.Cancel(id, 4), trade.AcceptAmendment(id, 5),
			}
		}
	}, []entry.Op{trade.OpIssueCredit, trade.OpAdvise, trade.OpAmend, trade.OpRejectAmendment, trade.OpNoteCredit, trade.OpCancel, trade.OpAcceptAmendment}, ""},

	{"confirmations of a stranger", "bank4", func(s *stage) func(int) []entry.Write {
		return always(trade.Confirm(s.issueCredit(0), 1))
	}, []entry.Op{trade.OpConfirm}, trade.RuleNotParty},

	{"closing of a live credit", flooder, func(s *stage) func(int) []entry.Write {
		return always(trade.Close(s.issueCredit(0), 1))
	}, []entry.Op{trade.OpClose}, trade.RuleNotExpired},

	{"large records", flooder, func(*stage) func(int) []entry.Write {
		noise := rand.NewChaCha8([32]byte{}) // or a pack would compress them
		values := make([]byte, 64*trade.MaxValueSize)
		_, _ = noise.Read(values)
		return func(i int) []entry.Write {
			value := values[i%64*trade.MaxValueSize:][:trade.MaxValueSize]
			return []entry.Write{trade.AppendRecord(fmt.Sprint(i%1000), fmt.Sprint(i), value, false)}
		}
	}, []entry.Op{trade.OpPutRecord}, ""},

	{"conflicts deep in a history", flooder, func(s *stage) func(int) []entry.Write {
		const versions = 5000
		var writes []entry.Write
		for version := range uint64(versions) {
			writes = append(writes, trade.PutRecord("old", version, nil, false))
		}
		s.save(flooder, writes...)
		return func(i int) []entry.Write {
			return []entry.Write{trade.PutRecord("old", uint64(i*37%versions), []byte{1}, false)}
		}
	}, []entry.Op{trade.OpPutRecord}, "earlier"},

	{"large proposals", flooder, func(s *stage) func(int) []entry.Write {
		motion := largeMotion()
		return func(i int) []entry.Write {
			write, _ := governance.Propose(s.ledger, flooder, fmt.Sprint(i), motion)
			return []entry.Write{write}
		}
	}, []entry.Op{governance.OpPropose}, ""},

	{"second votes on a large proposal", flooder, func(s *stage) func(int) []entry.Write {
		write, hash := governance.Propose(s.ledger, flooder, "large", largeMotion())
		s.save(flooder, write, governance.Vote(hash, true))
		return always(governance.Vote(hash, false))
	}, []entry.Op{governance.OpVote}, "already-voted"},

	{"a leaver's withdrawals of a large proposal", "insurer3", func(s *stage) func(int) []entry.Write {
		write, hash := governance.Propose(s.ledger, flooder, "large", largeMotion())
		s.save(flooder, write)
		s.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}})
		return always(governance.Withdraw(hash))
	}, []entry.Op{governance.OpWithdraw}, "proposal-closed"},

	{"changes of keys that fail at the last", flooder, func(s *stage) func(int) []entry.Write {
		var keys []governance.NewKey
		for i := range governance.MaxWriterKeys - 2 {
			keys = append(keys, governancetest.ProveKey(s.ledger, flooder, newKey(i)))
		}
		return always(governance.ChangeKeys("keys", governance.KeyChange{Add: append(keys, keys[0])}))
	}, []entry.Op{governance.OpChangeKeys}, "key-taken"},

	{"moves of a node", "bank1", func(s *stage) func(int) []entry.Write {
		return func(i int) []entry.Write { return []entry.Write{governance.SetAddress(fmt.Sprint(i), "n1", s.address)} }
	}, []entry.Op{governance.OpSetAddress}, ""},

	{"proofs of cards", flooder, func(*stage) func(int) []entry.Write {
		card := governancetest.NewCard("newcomer", governance.Bank, newKey(0), newKey(1))
		return func(i int) []entry.Write { return []entry.Write{governance.ProveCard(fmt.Sprint(i), card)} }
	}, []entry.Op{governance.OpProveCard}, ""},
}

// stage is a new ledger of 12 members, on which a flood is prepared.
type stage struct {
	ledger  entry.ID
	now     entry.Time
	address string // of n1
	save    func(member string, writes ...entry.Write)
	pass    func(governance.Action)
}

var commitment = trade.Commitment{1}

// largeVersion is that of the bills once they have grown. They have room for one more payment.
const largeVersion = 2*trade.MaxPayments - 1

func always(w entry.Write) func(int) []entry.Write {
	return func(int) []entry.Write { return []entry.Write{w} }
}

func newKey(i int) *sig.PrivateKey {
	return sig.NewPrivateKey(sha256.Sum256(fmt.Append(nil, "key", i)))
}

// largeMotion has as many keys to check as a write can hold.
func largeMotion() (m governance.Motion) {
	for i := range 620 {
		m.Action.Platforms.Accept = append(m.Action.Platforms.Accept, newKey(i).Public())
	}
	return m
}

func (*stage) bills(version uint64) (bills []trade.BillVersion) {
	for i := range trade.MaxBills {
		bills = append(bills, trade.BillVersion{ID: fmt.Sprintf("%s/%02d", carrier, i), Version: version})
	}
	return bills
}

func (s *stage) issueBills() {
	var writes []entry.Write
	for _, b := range s.bills(0) {
		writes = append(writes, trade.IssueBill(b.ID, 0, trade.BillTerms{Commitment: commitment, Holder: trade.Party{Member: flooder}}))
	}
	s.save(carrier, writes...)
}

// growBills gives the flooder 100 bills of 11 KB.
func (s *stage) growBills() {
	s.issueBills()
	for i := range trade.MaxPayments - 1 {
		s.save(flooder, s.payment(i)...)
	}
}

// onLargeBills makes rounds that go through the bills in turn, and each use up so many versions of one.
func (s *stage) onLargeBills(versions int, round func(id string, version uint64, i int) []entry.Write) func(int) []entry.Write {
	s.growBills()
	bills := s.bills(0)
	return func(i int) []entry.Write {
		return round(bills[i%len(bills)].ID, uint64(largeVersion+i/len(bills)*versions), i)
	}
}

func (s *stage) returnLargeBills() {
	for _, b := range s.bills(0) {
		s.save(flooder, trade.Transfer(b.ID, largeVersion, trade.Party{Member: carrier}))
	}
}

// inTurn makes events of one bill, each of which builds on the one before.
func inTurn(id string, version uint64, events ...trade.Event) (writes []entry.Write) {
	for i, e := range events {
		e.Document, e.Version = id, version+uint64(i)
		writes = append(writes, e.Write())
	}
	return writes
}

func offer(customer string, againstPayment bool) trade.Event {
	terms := trade.OfferTerms{To: trade.Party{Member: flooder, Customer: customer}, AgainstPayment: againstPayment}
	return trade.Event{Op: trade.OpOffer, Offer: terms, LapseMillis: 3_600_000}
}

// largeFiled is as large as it can be, if its instruction is to share a request.
func largeFiled(i int) trade.Event {
	return trade.Event{Op: trade.OpPutRecord, Document: "filed", Ref: fmt.Sprint(i), Value: make([]byte, entry.MaxBatchedBodySize-100)}
}

func creditID(i int) string {
	return fmt.Sprintf("%s/%s%09d", flooder, strings.Repeat("L", trade.MaxNumberLength-9), i)
}

func (s *stage) terms() trade.CreditTerms {
	return trade.CreditTerms{Commitment: commitment, Expiry: s.now.Add(time.Hour), Cap: trade.Whole}
}

func (s *stage) credit(i int) entry.Write {
	beneficiary := trade.Party{Member: flooder, Customer: fmt.Sprintf("%0*d", trade.MaxCustomerLength, i)}
	return trade.IssueCredit(creditID(i), trade.CreditParties{Beneficiary: beneficiary, Nominated: flooder}, s.terms())
}

func (s *stage) issueCredit(i int) string {
	s.save(flooder, s.credit(i))
	return creditID(i)
}

// payment pays for all the bills under a new credit.
func (s *stage) payment(i int) []entry.Write {
	version := 1 + 2*uint64(i)
	return []entry.Write{s.credit(i), s.drawing(trade.OpPresent, creditID(i), 0, version), s.drawing(trade.OpHonour, creditID(i), 0, version+1)}
}

func (s *stage) drawing(op entry.Op, credit string, number int, version uint64) entry.Write {
	e := trade.Event{Op: op, Document: credit, Ref: fmt.Sprint(op, credit[len(credit)-9:], "/", number), Drawing: fmt.Sprint(number), Share: 1}
	if slices.Contains([]entry.Op{trade.OpPresent, trade.OpHonour, trade.OpWithdraw}, op) {
		e.Bills = s.bills(version)
	}
	return e.Write()
}
