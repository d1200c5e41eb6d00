package trade

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// applyToDrawing applies an event of a drawing under its credit, which the caller then saves.
func (s *step) applyToDrawing(c *Credit) error {
	e := &s.event
	d := Drawing{Credit: c.ID, Number: e.Drawing}
	key := appendDrawingKey(s.sketcher.Room(2+len(c.ID)+len(e.Drawing)), c.ID, e.Drawing)
	if value := s.rows.Get(key); value != nil {
		var err error
		d, err = DecodeDrawing(c.ID, e.Drawing, value)
		mustDecode(key, err)
	}
	if !s.version1() {
		d.refresh(c)
	}
	if err := worse(s.checkRole(c), s.changeDrawing(c, &d)); err != nil {
		return err
	}
	s.saveDrawing(key, &d)
	return nil
}

func (s *step) saveDrawing(key []byte, d *Drawing) {
	var scratch [2][224]byte
	fields, answers := d.appendFields(scratch[0][:0]), d.appendAnswers(scratch[1][:0])
	row := s.sketcher.Put(key, len(fields)+binary.MaxVarintLen64+len(answers))
	if row.Append(fields); s.write.Op == OpPresent {
		row.AppendPosition()
	} else {
		row.AppendUint(d.PresentedAt)
	}
	row.Append(answers)
}

// refresh makes a drawing one of version 2, and tells it of a confirmation since its last event.
func (d *Drawing) refresh(c *Credit) {
	if !d.version2 && d.State == Honoured {
		c.OpenDrawings-- // version 1 counted it until it was settled
	}
	d.version2, d.confirmer = true, c.Confirmer()
}

// followsHonour reports whether an op is about a drawing that has been honoured, which its credit need not outlive.
func followsHonour(op entry.Op) bool { return op == OpSettle || op == OpReimburse || op == OpDispute }

// checkRole requires that the credit gives the member the part that the event needs.
func (s *step) checkRole(c *Credit) error {
	op, issues := s.event.Op, s.Member == Issuer(c.ID)
	if op == OpPresent || op == OpWithdraw {
		switch {
		case s.Member == c.Beneficiary.Member, op == OpWithdraw && issues && !s.version1():
		case op == OpWithdraw && issues && s.Member != c.Nominated && s.Member != c.Advising:
			return untilVersion2(c.refuse(RuleNotParty, "the issuer may not withdraw a drawing"))
		case s.Member != c.Nominated && s.Member != c.Advising:
			return c.refuse(RuleNotParty, "only the beneficiary or its nominated or advising bank may present or withdraw")
		case op == OpPresent && (s.hasLeft(s.Member) || s.event.For != ""):
			return c.refuse(RuleMemberLeft, "a member that has left may present only under a credit in its own favour")
		}
		return nil
	}
	reason := "only the issuer, the nominated bank or a bank that has confirmed may honour, refuse or settle"
	switch {
	case issues || s.Member == c.Confirmer():
		return nil
	case op == OpReimburse || op == OpDispute:
		reason = "only the issuer or a bank that has confirmed may reimburse or dispute"
	case s.Member == c.Nominated:
		return nil
	}
	denial := c.refuse(RuleNotParty, reason)
	denial.Final = !s.mayYetConfirm(c, s.Member)
	return denial
}

func (s *step) mayYetConfirm(c *Credit, bank string) bool {
	return bank == c.Confirming && !c.Confirmed && c.State == Open && !s.hasLeft(bank)
}

func (s *step) changeDrawing(c *Credit, d *Drawing) error {
	switch op := s.event.Op; {
	case op == OpPresent:
		return s.present(c, d)
	case d.State == 0:
		denial := c.notNow(RuleNotFound, "drawing "+d.Number+" has not been presented")
		denial.Final = c.State != Open
		return denial
	case op == OpSettle:
		return s.settle(c, d)
	case followsHonour(op):
		return s.answerHonour(c, d)
	case op == OpRefuse:
		return s.refuseDrawing(d)
	case !d.Live():
		return d.refuse(RuleWrongState, "only a drawing that is presented or refused can be honoured or withdrawn")
	case !slices.Equal(s.event.Bills, d.Bills):
		return d.refuse(RuleWrongBills, fmt.Sprintf("the write must name the drawing's bills and their versions, %v", d.Bills))
	case op == OpWithdraw:
		return s.withdraw(c, d)
	}
	return s.honour(c, d)
}

func (s *step) refuseDrawing(d *Drawing) error {
	if s.version1() {
		if d.State == Refused {
			return untilVersion2(d.refuse(RuleWrongState, "a drawing is refused at most once"))
		}
		if d.State != Presented {
			return d.refuse(RuleWrongState, "a drawing is refused at most once, before it is honoured or withdrawn")
		}
		d.State = Refused
		return nil
	}
	if !d.Live() || slices.Contains(d.RefusedBy, s.Member) {
		return d.refuse(RuleWrongState, "each bank refuses a drawing at most once, before it is honoured or withdrawn")
	}
	d.State, d.RefusedBy = Refused, withBank(d.RefusedBy, s.Member)
	return nil
}

func (s *step) withdraw(c *Credit, d *Drawing) error {
	switch {
	case s.Member == d.Presenter:
	case s.Member != Issuer(c.ID):
		return d.refuse(RuleNotParty, "only its presenter may withdraw a drawing")
	case s.version1():
		return untilVersion2(d.refuse(RuleNotParty, "only its presenter may withdraw a drawing"))
	case d.owing(s.Member) != [2]string{}:
		return rules.NotNow(RuleWrongState, "the issuer returns a drawing only once it and any confirmer have refused: %s", d.Summary())
	}
	d.State = Withdrawn
	c.OpenDrawings--
	return s.unlockBills(c, d)
}

// unlockBills frees the bills of a drawing that was live and, if it has been honoured, gives them to the payer.
func (s *step) unlockBills(c *Credit, d *Drawing) error {
	for _, named := range d.Bills {
		var b Bill
		key := s.loadBill(named.ID, &b)
		if b.Version != named.Version || b.Credit != d.Credit || b.Drawing != d.Number {
			panic(fmt.Sprintf("%s, yet %s", d.Summary(), b.Summary()))
		}
		s.noteBystandersOf(&b, c)
		if d.State == Honoured {
			if err := s.payFor(&b, c); err != nil {
				return err
			}
		}
		b.lock("", "")
		s.saveBill(key, &b, true)
	}
	return nil
}

func (d *Drawing) refuse(rule, reason string) *rules.Denial {
	return rules.Refuse(rule, "%s: %s", reason, d.Summary())
}
