package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// readByNumber calls get with the ledger's id for one that a caller has typed.
func readByNumber[T any](ctx context.Context, s sealer, read Read, kind trade.Kind, id string, get func(id string) (*T, error)) (*T, error) {
	normal, err := normalizeID(kind, id)
	if err != nil {
		return get(id) // which says what is wrong with it
	} else if kind != trade.KindBill && kind != trade.KindCredit {
		return get(normal)
	}
	name, issuer := sealing.Name{Kind: kind, ID: normal}, trade.Issuer(normal)
	if s.keyring == nil && !s.isKnownToSeal(issuer) && !trade.IsSealed(normal) {
		saved, err := get(normal)
		if !hasRule(err, trade.RuleNotFound) {
			return saved, err
		} else if roster, unread := s.freshRoster(ctx, read); unread != nil || roster.SealingOf(issuer).NumberKey == nil {
			return nil, cmp.Or(unlessDenied(unread), err)
		}
		if normal, err = s.idOf(ctx, read, name); err != nil { // which does not deny that a sealed one has the number
			return nil, err
		}
		return get(normal)
	}
	t, err := s.resolve(ctx, read, name)
	if err == nil && s.keyring != nil && !read.Stale && !trade.IsSealed(normal) && s.isKnownToSeal(issuer) {
		_, err = s.checkBookForTwin(ctx, read, name, t.id)
	}
	if err != nil {
		return nil, err
	}
	return get(t.id)
}

// readOpened reads a document by the id that a caller has typed, and opens the answer. open must not change what it is given.
func readOpened[T any](ctx context.Context, c *Client, read Read, kind trade.Kind, id string, get func(id string) (*T, error), open func(sealing.View, T) T) (*T, error) {
	s := c.sealer()
	saved, err := readByNumber(ctx, s, read, kind, id, get)
	if err != nil {
		return nil, err
	}
	var opened T
	if err := s.open(ctx, read.settled(), inPage, func(view sealing.View) { opened = open(view, *saved) }); err != nil {
		return nil, err
	}
	return &opened, nil
}

func openBill(view sealing.View, b Bill) Bill {
	opened, readable := view.Bill(b.Bill)
	b.Sealed, b.Bill = sealedAs(b.ID, readable), opened
	return b
}

func openCredit(view sealing.View, c Credit) Credit {
	opened, readable := view.Credit(c.Credit)
	c.Sealed, c.Credit = sealedAs(c.ID, readable), opened
	return c
}

func openDrawings(view sealing.View, page DrawingPage) DrawingPage {
	page.Drawings = slices.Clone(page.Drawings)
	for i := range page.Drawings {
		if page.Drawings[i], _ = view.Drawing(page.Drawings[i]); page.Next != "" && i == len(page.Drawings)-1 {
			page.Next = page.Drawings[i].Number
		}
	}
	return page
}

// ledgerDrawing returns the number that the ledger has for a drawing of a credit. It takes a stand-in too, so that a bank can refuse garbage.
func (s sealer) ledgerDrawing(ctx context.Context, read Read, credit, number string) (string, error) {
	if number == "" || !trade.IsSealed(credit) {
		return number, nil
	}
	for after := ""; sealing.IsStandIn(number); {
		page, err := s.client.savedDrawings(ctx, read, credit, after, 0)
		if err != nil {
			return "", err
		} else if i := slices.IndexFunc(page.Drawings, func(d trade.Drawing) bool { return sealing.StandIn(d.Number) == number }); i >= 0 {
			return page.Drawings[i].Number, nil
		} else if after = page.Next; after == "" {
			return "", notFound(trade.KindDrawing, number, page.Position)
		}
	}
	d, err := s.document(ctx, read, sealing.Name{Kind: trade.KindCredit, ID: credit})
	if err != nil {
		return "", err
	} else if d == nil {
		return "", errorf(NotNow, RuleUnreadable, "this profile lacks the key of credit %s, so it can name a drawing only as that is shown", credit)
	}
	token, err := d.Hide(sealing.Drawing, number)
	if err != nil {
		return "", errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	return token, nil
}

// withFiled adds to a view the documents that a filed write would issue. No voter has seen their labels, so they are not remembered.
func (s sealer) withFiled(view sealing.View, filed *trade.Event) sealing.View {
	opened := map[sealing.Name]*sealing.Document{}
	return func(name sealing.Name) *sealing.Document {
		label := filed.LabelOf(name.Kind, name.ID)
		if label.IsZero() || s.keyring == nil {
			return view(name)
		}
		d, tried := opened[name]
		if !tried {
			d, _ = s.keyring.OpenAsIssuer(name.Kind, name.ID, label)
			opened[name] = d
		}
		return d
	}
}

// openDetails opens an event that is saved, or that may only be filed.
func (s sealer) openDetails(view sealing.View, e trade.Event) (trade.Event, Sealed) {
	subject := &e
	if filed, err := (&trade.Instruction{Body: e.Filed}).Event(); err == nil {
		subject, view = &filed, s.withFiled(view, &filed)
	}
	if !subject.NamesSealed() && !trade.IsSealed(subject.Claim.Credit) {
		return e, Sealed{}
	}
	opened, readable := view.Event(e)
	return opened, sealedAs(subject.Document, readable)
}

func (s sealer) openInstruction(view sealing.View, in Instruction) Instruction {
	if filed := in.Details; filed.NamesSealed() || trade.IsSealed(filed.Claim.Credit) {
		in.Details, in.Sealed = s.openDetails(s.withFiled(view, &filed), filed)
		in.Body, in.Description = in.Details.Write().Body(), in.Details.Describe()+in.Note()
	}
	return in
}

func (s sealer) openEvent(view sealing.View, e Event) Event {
	if e.Write.Op < entry.FirstGovernanceOp && trade.MayNameSealed(&e.Write) {
		e.Details, e.Sealed = s.openDetails(view, e.Details)
		if e.Description = e.Details.Describe() + e.Note(); e.Late {
			e.Description += LateNote
		}
	}
	return e
}

func (s sealer) openHistory(view sealing.View, page HistoryPage) HistoryPage {
	page.Events = slices.Clone(page.Events)
	for i, e := range page.Events {
		page.Events[i] = s.openEvent(view, e)
	}
	return page
}

// openItem keeps the notes that follow the item's own summary.
func (s sealer) openItem(view sealing.View, item Item) Item {
	var readable bool
	before, id := item.ownSummary(), item.ID
	switch {
	case item.Bill != nil:
		opened, whole := view.Bill(*item.Bill)
		item.Bill, item.ID, readable = &opened, opened.ID, whole
	case item.Credit != nil:
		opened, whole := view.Credit(*item.Credit)
		item.Credit, item.ID, readable = &opened, opened.ID, whole
	case item.Drawing != nil:
		opened, whole := view.Drawing(*item.Drawing)
		item.Drawing, item.ID, readable = &opened, opened.Credit, whole
	default:
		item.Instruction = new(s.openInstruction(view, *item.Instruction))
		id, readable = item.Instruction.SealedID, !item.Instruction.Unreadable
	}
	item.Sealed = sealedAs(id, readable)
	item.Summary = item.ownSummary() + item.Summary[len(before):] + item.Note()
	return item
}

func (item *Item) ownSummary() string {
	switch {
	case item.Bill != nil:
		return item.Bill.Summary()
	case item.Credit != nil:
		return item.Credit.Summary()
	case item.Drawing != nil:
		return item.Drawing.Summary()
	}
	return item.Instruction.Summary()
}

func (item *Item) maySeal() bool {
	switch {
	case item.Bill != nil:
		return trade.IsSealed(item.ID) || trade.IsSealed(item.Bill.Credit) || len(item.Bill.Paid) > 0
	case item.Credit != nil:
		return trade.IsSealed(item.ID)
	}
	return true
}

// openItems opens, in place, the items of a member's list. On another member's it searches only for what the profile's own have issued.
func (s sealer) openItems(ctx context.Context, read Read, member string, items []Item) error {
	saved := slices.Clone(items)
	openWhere := func(own bool, depth uint64) error {
		return s.open(ctx, read.settled(), depth, func(view sealing.View) {
			for i, item := range saved {
				if item.maySeal() && own == (s.keyring != nil && s.readsFor(member, trade.Issuer(item.ID))) {
					items[i] = s.openItem(view, item)
				}
			}
		})
	}
	return cmp.Or(openWhere(true, inPage), openWhere(false, noSearch))
}

// openPage passes on the result of a list's read.
func (s sealer) openPage(ctx context.Context, read Read, member string, page *ListPage, err error) (*ListPage, error) {
	if err == nil {
		err = s.openItems(ctx, read, member, page.Items)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (s sealer) openPreview(ctx context.Context, saved *Preview) (*Preview, error) {
	if !saved.Details.NamesSealed() && saved.Details.Op != trade.OpFileInstruction && !slices.ContainsFunc(saved.Effects, func(e Effect) bool { return e.After.maySeal() }) {
		return saved, nil
	}
	p := *saved
	return &p, s.open(ctx, Read{}.settled(), inPage, func(view sealing.View) {
		if !p.Duplicate {
			view = s.withFiled(view, &saved.Details)
		}
		p.Details, p.Sealed = s.openDetails(view, saved.Details)
		described := p.Details
		if !p.Duplicate {
			described.Approval = nil
		}
		p.Description, p.Effects = described.Describe()+p.Note(), slices.Clone(saved.Effects)
		for i := range p.Effects {
			effect := &p.Effects[i]
			if effect.After = s.openItem(view, effect.After); effect.Before != nil {
				effect.Before = new(s.openItem(view, *effect.Before))
			}
		}
	})
}

// openSpan gives a span what its Events need.
func (s sealer) openSpan(ctx context.Context, query Query, span *Span) error {
	var events []Event
	for i := 0; i < len(span.Entries) && (s.keyring != nil || !s.client.profile.Auditor) && !query.NoKeys; i++ {
		if e := span.Entries[i]; e.mayNameSealed() {
			if event, err := e.undescribed(); err == nil { // The span's reader meets the error itself.
				events = append(events, event)
			}
		}
	}
	read := Read{Node: query.Node}.settled()
	read.MinPosition = max(span.Next, 1) - 1
	view, missing := s.wantedBy(events, func(e *Event) bool { return s.readsFor(query.Member) || s.isConcerned(e) })
	span.open = func(e Event) Event { return s.openEvent(view, e) }
	if err := s.seek(ctx, read, missing); err != nil {
		return err
	} else if s.keyring != nil && len(unopened(missing)) == 0 || !s.lacksOwnKey(query, events, view) {
		return nil
	}
	// The reader would move its cursor past an event that the member's newest seed may open.
	err := s.checkReads(ctx, read)
	if !hasRule(err, RuleOldSeeds) {
		return err
	}
	c := s.client
	_, _ = onDisk(ctx, c.disk, func() (any, error) { return nil, c.loadSeeds() }) // The profile may just have got it. If this fails, the objection stands.
	if newer := c.sealer(); newer.seeds != s.seeds {
		return newer.openSpan(ctx, query, span)
	}
	return errorf(NotNow, RuleOldSeeds, "this profile lacks the newest seed of %s, so its feed would pass over events that it cannot read: take that from "+
		"another of its profiles with 'tidewater member seeds' or, if it is lost for good, run 'tidewater member seal --new-seed'", c.profile.Name)
}

// lacksOwnKey tells whether a view lacks a document of an event that is in the feed of the profile's own member.
func (s sealer) lacksOwnKey(query Query, events []Event, view sealing.View) bool {
	own := s.client.profile.Name
	return slices.ContainsFunc(events, func(e Event) bool {
		return (query.Member == own || e.Member == own || trade.Mentions(own, e.Write)) &&
			slices.ContainsFunc(sealing.Mentioned(e.Details), func(name sealing.Name) bool { return view(name) == nil })
	})
}

// isConcerned tells whether an event is by a member whose seeds the profile has, or names one.
func (s sealer) isConcerned(e *Event) bool {
	return slices.ContainsFunc(s.keyring.Members(), func(member string) bool { return member == e.Member || trade.Mentions(member, e.Write) })
}

func (e Entry) mayNameSealed() bool {
	_, body, err := entry.ParseHeader(e.Bytes)
	if err != nil {
		return false
	}
	w, err := entry.ParseWrite(body)
	return err == nil && trade.MayNameSealed(&w)
}

// openReason puts numbers and customers into the words of a failure. If their keys cannot be had, the ids and tokens stay.
func (s sealer) openReason(ctx context.Context, err error, own sealing.View, about []sealing.Name) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok || s.keyring == nil || failure.Rule == RuleTwin { // Only their ids tell twins apart.
		return err
	}
	opened, depth := *failure, uint64(noSearch)
	if failure.Position > 0 { // The nodes have just answered.
		depth = inPage
	}
	_ = s.open(ctx, Read{}.settled(), depth, func(view sealing.View) {
		opened.Reason = own.Or(view).Words(failure.Reason, about...)
	})
	if opened.Reason == failure.Reason {
		return err
	}
	return &opened
}
