package check

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// Promise names one check.
type Promise string

// The promises, as docs/promises.md names them.
const (
	SavedSurvives    Promise = "saved-survives"
	ReceiptsVerify   Promise = "receipts-verify"
	RootsConsistent  Promise = "roots-consistent"
	LedgersAgree     Promise = "ledgers-agree"
	OneOrder         Promise = "one-order"
	RefusedAbsent    Promise = "refused-absent"
	OneEntry         Promise = "one-entry"
	OnlySent         Promise = "only-sent"
	ExactReads       Promise = "exact-reads"
	FreshReads       Promise = "fresh-reads"
	Linearizable     Promise = "linearizable"
	SessionsAdvance  Promise = "sessions-advance"
	ChangesVoted     Promise = "changes-voted"
	OnlyVotersSign   Promise = "only-voters-sign"
	TimeAdvances     Promise = "time-advances"
	TimeNotAhead     Promise = "time-not-ahead"
	ValidWritesSaved Promise = "valid-writes-saved"
	TwoSeconds       Promise = "two-seconds"
	Recovers         Promise = "recovers"
	TradeRules       Promise = "trade-rules"
	FeedsWhole       Promise = "feeds-whole"
	AuditAgrees      Promise = "audit-agrees"
	DamageRepaired   Promise = "damage-repaired"
)

// examplesKept bounds the examples of each broken promise, since one fault can break millions of writes.
const examplesKept = 8

// Violation is how one promise was broken.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report is the verdict and the totals of a run.
type Report struct {
	Violations map[Promise]*Violation `json:"violations"`

	Duration     time.Duration  `json:"duration_ns"`
	Results      map[string]int `json:"results"` // writes by result
	Duplicates   int            `json:"duplicates"`
	Reads        int            `json:"reads"`
	Linearized   int            `json:"linearized"` // operations that Porcupine ordered
	Entries      uint64         `json:"entries"`
	Certificates int            `json:"certificates"`
	Proofs       int            `json:"proofs"`
	Copies       int            `json:"copies"` // nodes whose ledgers were compared
	Terms        int            `json:"terms"`
	Transitions  int            `json:"transitions"`
	Interrupted  int            `json:"interrupted"` // elections between a transition and its handover
	Passed       int            `json:"proposals_passed"`
	Faults       map[string]int `json:"faults"`

	CreditEvents int `json:"credit_events,omitempty"`
	Denials      int `json:"denials,omitempty"` // by rules of trade, judged again
	FeedEvents   int `json:"feed_events,omitempty"`
	Lists        int `json:"lists,omitempty"` // pages
	Checkpoints  int `json:"checkpoints,omitempty"`
	Inherited    int `json:"inherited,omitempty"` // pages of successors' feeds
	Audited      int `json:"audited,omitempty"`   // entries

	Sales Sales `json:"sales,omitzero"`

	// Distant counts the new writes that were saved by a leader in another region than their client.
	// Quick counts those of them that took less than one and a half round trips.
	Distant int `json:"distant,omitempty"`
	Quick   int `json:"quick,omitempty"`

	MedianWait time.Duration `json:"median_wait_ns"`
	P99Wait    time.Duration `json:"p99_wait_ns"`
	WorstWait  time.Duration `json:"worst_wait_ns"`
	// WorstAbleWait is the longest that a write waited while the needed majorities were up.
	WorstAbleWait time.Duration `json:"worst_able_wait_ns"`
	WorstAbleWhen string        `json:"worst_able_when"`
	Outages       []Outage      `json:"outages,omitempty"`
	Slow          []SlowWrite   `json:"slow,omitempty"`

	Regions []Region `json:"regions,omitempty"`
	Leaders []string `json:"leaders"` // of each term that has an entry
}

func (r *Report) broke(promise Promise, format string, args ...any) {
	v := r.Violations[promise]
	if v == nil {
		v = new(Violation)
		r.Violations[promise] = v
	}
	if v.Count++; len(v.Examples) < examplesKept {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// Broken lists the promises that were broken.
func (r *Report) Broken() []Promise { return slices.Sorted(maps.Keys(r.Violations)) }

func (r *Report) String() string {
	var b strings.Builder
	round := func(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
	fmt.Fprintf(&b, "load    %v: writes %v, %d duplicates, %d reads, %d operations linearized\n",
		r.Duration.Round(time.Second), r.Results, r.Duplicates, r.Reads, r.Linearized)
	fmt.Fprintf(&b, "ledger  %d entries on %d nodes, %d certificates, %d proofs, %d terms, %d proposals passed, %d changes of nodes (%d elections inside one)\n",
		r.Entries, r.Copies, r.Certificates, r.Proofs, r.Terms, r.Passed, r.Transitions, r.Interrupted)
	if r.CreditEvents+r.Audited > 0 {
		fmt.Fprintf(&b, "office  %d events of credits, %d denials judged again, %d events of feeds, %d pages of successors' feeds, %d of lists, %d checkpoints, %d entries audited\n",
			r.CreditEvents, r.Denials, r.FeedEvents, r.Inherited, r.Lists, r.Checkpoints, r.Audited)
	}
	if s := r.Sales; s != (Sales{}) {
		fmt.Fprintf(&b, "sales   %d instructions approved and %d cancelled, %d offers taken and %d not, %d claims checked\n", s.Approved, s.Cancelled, s.Taken, s.Untaken, s.Claims)
	}
	if r.Distant > 0 {
		fmt.Fprintf(&b, "regions %d receipts from a distant leader, %.1f%% of them within 1.5 round trips\n", r.Distant, 100*float64(r.Quick)/float64(r.Distant))
	}
	fmt.Fprintf(&b, "faults  %v\n", r.Faults)
	fmt.Fprintf(&b, "wait    p50 %v, p99 %v, worst %v; worst with majorities up %v %s\n",
		round(r.MedianWait), round(r.P99Wait), round(r.WorstWait), round(r.WorstAbleWait), r.WorstAbleWhen)
	r.describeRegions(&b)
	for _, outage := range r.Outages {
		fmt.Fprintf(&b, "outage  %v\n", outage)
	}
	for _, slow := range r.Slow[:min(len(r.Slow), examplesKept)] {
		fmt.Fprintf(&b, "slow    %v\n", slow)
	}
	for _, promise := range r.Broken() {
		fmt.Fprintf(&b, "BROKEN  %s, %d times\n", promise, r.Violations[promise].Count)
		for _, example := range r.Violations[promise].Examples {
			fmt.Fprintf(&b, "        %s\n", example)
		}
	}
	if len(r.Violations) == 0 {
		b.WriteString("every promise held\n")
	}
	return b.String()
}

// run is one judgement in progress.
type run struct {
	*Report
	record  *record.Record
	history *history
	books   *books // nil unless the record has evidence that needs them
	offers  offers
	seenBy  map[int]floor // each session
}

// Run judges a record against the ledger that the run ended with. An error means that it could not.
func Run(r *record.Record, ledger iter.Seq2[[]byte, error]) (*Report, error) {
	c := &run{record: r, Report: &Report{
		Violations: map[Promise]*Violation{}, Results: map[string]int{}, Faults: map[string]int{},
		Reads: len(r.Reads), Certificates: len(r.Certificates), Proofs: len(r.Proofs),
	}}
	c.offers = offers{map[string]bool{}, map[string]entry.Time{}}
	if r.Office || len(r.Pages)+len(r.Lists) > 0 {
		c.books = openBooks(r)
	}
	if err := c.readLedger(ledger); err != nil {
		return nil, err
	}
	c.history.known, c.history.calls = c.known(), c.firstCalls()
	c.checkRoots()
	c.checkSigners()
	c.checkRosters()
	c.checkWrites()
	c.checkTold()
	c.checkOrder()
	c.checkDates()
	c.seenBy = c.sessions()
	c.checkReads()
	c.checkLists()
	c.checkCheckpointReads()
	c.checkRegisters()
	c.checkWaits()
	c.countDistant()
	c.listRegions()
	c.checkFeeds()
	c.checkDenialSizes()
	c.checkAudits()
	c.checkFlips()
	for _, incident := range r.Incidents {
		promise := Recovers
		if incident.Late {
			promise = TwoSeconds
		}
		c.broke(promise, "%v: %s", incident.At, incident.What)
	}
	for _, reign := range c.history.reigns {
		c.Leaders = append(c.Leaders, reign.leader)
	}
	for _, fault := range r.Faults {
		c.Faults[fault.Kind]++
	}
	return c.Report, nil
}
