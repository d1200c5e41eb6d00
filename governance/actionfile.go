package governance

import (
	"encoding/json"
	"errors"
)

// ActionFile is a file that holds an action: either bare, or as a dry run prints it.
type ActionFile struct {
	Action
	Wrapped *Action `json:"action"`
	// What a dry run prints beside the action. It is worked out anew.
	Effects []string        `json:"effects"`
	Needs   json.RawMessage `json:"needs"`
	Bears   bool            `json:"bears_dishonest_member"`
}

// Chosen returns the file's action.
func (f ActionFile) Chosen() (Action, error) {
	switch {
	case f.Wrapped == nil:
		return f.Action, nil
	case len(f.Kinds()) > 0:
		return Action{}, errors.New(`the file has changes both inside "action" and beside it; move them all inside`)
	}
	return *f.Wrapped, nil
}
