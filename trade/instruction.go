package trade

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// InstructionState says what has become of an instruction.
type InstructionState byte

// The states of an instruction.
const (
	InstructionWaiting   InstructionState = 1 + iota
	InstructionApproved                   // for good, and its write is saved
	InstructionCancelled                  // until it is filed again
)

func (s InstructionState) String() string { return stateName(s, "waiting", "approved", "cancelled") }

// MarshalText returns the state's name.
func (s InstructionState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Instruction is a write that one key of a member has filed, for a second key to approve. The write under an id never changes.
type Instruction struct {
	ID      string           `json:"id"`
	State   InstructionState `json:"state"`
	FiledBy uint32           `json:"filed_by"` // a key's number
	FiledAt entry.Time       `json:"filed_at"`
	EndedBy uint32           `json:"ended_by,omitempty"` // the key that approved or cancelled it
	Body    []byte           `json:"-"`                  // of the write
	History
}

// InstructionID returns the id under which a member files the write that has a body.
func InstructionID(member string, body []byte) string {
	return string(appendInstructionID(nil, member, body))
}

func appendInstructionID(b []byte, member string, body []byte) []byte {
	hash := sha256.Sum256(body)
	return base32.StdEncoding.AppendEncode(append(append(b, member...), '/'), hash[:10])
}

// instructionKeyExtra is by how much the key of an instruction's row is longer than its member's name.
const instructionKeyExtra = 18

// AppendFiledKey appends the key of the row that holds a member's write, if that has been filed as an instruction.
func AppendFiledKey(b []byte, member string, w *entry.Write) []byte {
	if MayNameSealed(w) {
		if e, err := ParseEvent(*w); err == nil {
			return appendFiledKey(b, member, w, e.Envelope)
		}
	}
	return appendFiledKey(b, member, w, nil)
}

// appendFiledKey is AppendFiledKey for a write whose envelope is known. An instruction holds none.
func appendFiledKey(b []byte, member string, w *entry.Write, envelope []byte) []byte {
	var scratch [512]byte
	body := w.Append(scratch[:0])
	if size := len(envelope); size > 0 {
		var mark [4]byte
		body = body[:len(body)-size-len(entry.AppendUint(mark[:1], uint64(size)))]
	}
	return appendInstructionID(append(b, byte(KindInstruction)), member, body)
}

// CallKey returns the key of the row that has the position at which a presentation, a certification, a reimbursement or a keep was last filed.
// The key leaves out what a client takes from the state: the bills or their versions, or the claim. It is nil unless w is such an event, or files one.
func CallKey(member string, w *entry.Write) []byte {
	if ops[w.Op].traits&filledFromBills == 0 && w.Op != OpFileInstruction {
		return nil
	}
	e, err := ParseEvent(*w)
	if err == nil && e.Op == OpFileInstruction {
		e, err = parseFiled(e.Filed)
	}
	if err != nil || ops[e.Op].traits&filledFromBills == 0 {
		return nil
	}
	if e.Claim = (Claim{}); e.Op != OpPresent {
		e.Bills = nil
	}
	for i := range e.Bills {
		e.Bills[i].Version = 0
	}
	return appendInstructionID([]byte{rules.FilingPrefix}, member, e.FiledBody())
}

// DecodeInstruction decodes an instruction's row. The result shares memory with value.
func DecodeInstruction(id string, value []byte) (Instruction, error) {
	r := entry.NewReader(value)
	in := Instruction{
		ID: id, State: InstructionState(r.Below(uint64(InstructionCancelled) + 1)), FiledBy: readKeyNumber(&r), FiledAt: r.Time(), EndedBy: readKeyNumber(&r),
		Body: r.Bytes(entry.MaxBodySize), History: readHistory(&r),
	}
	return in, r.Finish("instruction row")
}

func (in *Instruction) appendFields(row []byte) []byte {
	row = entry.AppendTime(entry.AppendUint(append(row, byte(in.State)), uint64(in.FiledBy)), in.FiledAt)
	return entry.AppendBytes(entry.AppendUint(row, uint64(in.EndedBy)), in.Body)
}

func readKeyNumber(r *entry.Reader) uint32 { return uint32(r.Below(math.MaxUint32)) }

// Event returns the write that was filed.
func (in *Instruction) Event() (Event, error) { return parseFiled(in.Body) }

func parseFiled(body []byte) (Event, error) {
	w, err := entry.ParseWrite(body)
	if err != nil {
		return Event{}, err
	}
	if KindOf(w.Op) == KindInstruction {
		return Event{}, errors.New("an instruction cannot hold another")
	}
	e, err := ParseEvent(w)
	if err == nil && (e.Approval != nil || e.Envelope != nil) {
		err = errors.New("an instruction holds its write without an approval or an envelope")
	}
	return e, err
}

// readFiled reads the write of the instruction that has an id.
func readFiled(r *entry.Reader, id string) []byte {
	body := r.Bytes(entry.MaxBodySize)
	_, err := parseFiled(body)
	if failOn(r, err); id != InstructionID(Issuer(id), body) {
		r.Failf("its id does not follow from its write")
	}
	return body
}

// Summary gives the instruction's present state, and its write, in words.
func (in *Instruction) Summary() string {
	text := fmt.Sprintf("instruction %s, filed by key %d, is %v", in.ID, in.FiledBy, in.State)
	if in.State != InstructionWaiting {
		text += fmt.Sprint(" by key ", in.EndedBy)
	}
	return fmt.Sprintf("%s at version %d: %s", text, in.Version, describeFiled(in.Body))
}

func describeFiled(body []byte) string {
	w, _ := entry.ParseWrite(body) // Describe tells of a write that is invalid
	return Describe(w)
}

// approvalMark comes before Event.Approval, which follows Event.For.
const approvalMark = 3

// Approval is what the approving key adds to the write of an instruction. The rules check all of it, so the receipt of
// that write proves which two keys signed it.
type Approval struct {
	FiledBy    uint32 `json:"filed_by"`
	ApprovedBy uint32 `json:"approved_by"`
	Version    uint64 `json:"version"` // the instruction's, while it waited
}

func (a *Approval) append(b []byte) []byte {
	return entry.AppendUint(entry.AppendUint(entry.AppendUint(append(b, approvalMark), uint64(a.FiledBy)), uint64(a.ApprovedBy)), a.Version)
}

func readApproval(r *entry.Reader) *Approval {
	return &Approval{FiledBy: readKeyNumber(r), ApprovedBy: readKeyNumber(r), Version: r.Uint()}
}

// FiledBody returns the body of the event without any approval or envelope, as an instruction holds it.
func (e Event) FiledBody() []byte {
	e.Approval, e.Envelope = nil, nil
	return e.Write().Body()
}

// SameButForApproval tells whether two writes would be the same without their approvals and envelopes.
func SameButForApproval(a, b entry.Write) bool {
	first, errFirst := ParseEvent(a)
	second, errSecond := ParseEvent(b)
	return errFirst == nil && errSecond == nil && (first.Approval != nil || second.Approval != nil || first.NamesSealed()) && bytes.Equal(first.FiledBody(), second.FiledBody())
}

// FileInstruction asks for a second key's approval of a member's write. The version is 0 unless it has been filed before.
func FileInstruction(member string, version uint64, w entry.Write) entry.Write {
	body := w.Body()
	return Event{Op: OpFileInstruction, Document: InstructionID(member, body), Version: version, Filed: body}.Write()
}

// CancelInstruction ends an instruction that is waiting.
func CancelInstruction(id string, version uint64) entry.Write {
	return Event{Op: OpCancelInstruction, Document: id, Version: version}.Write()
}
