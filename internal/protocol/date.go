package protocol

import "tidewater.example/tidewater/entry"

// Date asks for an entry that is dated past a deadline, if that has come. The reply promises nothing: a linearizable read
// after it shows whether there is one.
type Date struct {
	Deadline entry.Time `json:"deadline"`
}
