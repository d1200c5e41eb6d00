package pool

import (
	"fmt"
	"slices"
	"strings"
)

// Reading says how much of a source could be read.
type Reading string

// The readings.
const (
	ReadWhole  Reading = "whole" // its end was found, and no read of it has failed
	ReadInPart Reading = "part"
	NotRead    Reading = "none"
)

// maxTroubles bounds what a plan says of one source.
const maxTroubles = 8

// Source is the account of one path or URL of a pool. Every failure to read it is noted here, so that what could not be
// read never passes for what is not there.
type Source struct {
	Name string  `json:"name"`
	Read Reading `json:"read"`
	// Size is where its entries end. It is 0 if it has none, as a receipt has none.
	Size uint64 `json:"size,omitempty"`
	// Disk says that it has a node's log. Any other copy is older than the ledger's last writes.
	Disk     bool     `json:"disk,omitempty"`
	Troubles []string `json:"troubles,omitempty"`
	// Doubt says why it may hold saved writes that the base lacks. A member must then give it up by name.
	Doubt string `json:"doubt,omitempty"`
	// Unvouched is set for a disk if nothing in the pool shows that its log has not lost its end.
	Unvouched *LogEnd `json:"unvouched,omitempty"`
}

// Note records a failure to read a part that other sources can make up for. It passes over nil.
func (s *Source) Note(trouble error) {
	if trouble == nil {
		return
	}
	if s.Read == ReadWhole {
		s.Read = ReadInPart
	}
	if text := oneLine(trouble); len(s.Troubles) < maxTroubles && !slices.Contains(s.Troubles, text) {
		s.Troubles = append(s.Troubles, text)
	}
}

// NoteDoubt is Note for a failure that may hide saved writes.
func (s *Source) NoteDoubt(trouble error) {
	if trouble == nil || s.Doubt != "" {
		s.Note(trouble)
	} else if s.Doubt = oneLine(trouble); s.Read == ReadWhole {
		s.Read = ReadInPart
	}
}

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

func (s *Source) String() string {
	text := s.Name + map[Reading]string{ReadWhole: " was read whole", ReadInPart: " was read in part", NotRead: " was not read"}[s.Read]
	if s.Size > 0 {
		text += fmt.Sprintf(", and reaches %d entries", s.Size)
	} else if s.Read == ReadWhole {
		text += ", and has no copy of the entries"
	}
	if s.Unvouched != nil {
		text += ", though only its node's platform counter can show that it had no more"
	}
	why := s.Troubles
	if s.Doubt != "" {
		why = append([]string{s.Doubt}, why...)
	}
	if len(why) > 0 {
		text += ": " + strings.Join(why, "; ")
	}
	return text
}
