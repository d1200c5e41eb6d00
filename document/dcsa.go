package document

import (
	"encoding/json"
	"fmt"
)

// readDCSA takes the number and kind from a DCSA transport document or issuance request. It goes
// through maps because encoding/json would match a struct's fields whatever their case.
func (d *Document) readDCSA(canonical []byte) error {
	const numberField, orderField = "transportDocumentReference", "isToOrder"
	var fields, wrapped map[string]json.RawMessage
	if canonical[0] != '{' {
		return nil
	}
	if err := json.Unmarshal(canonical, &fields); err != nil {
		return err
	}
	if fields[numberField] == nil && json.Unmarshal(fields["document"], &wrapped) == nil {
		fields = wrapped
	}
	if fields[numberField] == nil {
		return nil
	}
	if json.Unmarshal(fields[numberField], &d.Number) != nil {
		return fmt.Errorf("%s is %.80s, but DCSA makes it a string", numberField, fields[numberField])
	}
	if fields[orderField] != nil && json.Unmarshal(fields[orderField], &d.ToOrder) != nil {
		return fmt.Errorf("%s is %.80s, but DCSA makes it true or false", orderField, fields[orderField])
	}
	return nil
}
