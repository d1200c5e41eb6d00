package rules

import "tidewater.example/tidewater/entry"

// AppendReferenceKey appends the key of the row that holds, as a varint, the position of the entry that
// used one of a member's references.
func AppendReferenceKey(b []byte, member, ref string) []byte {
	return append(entry.AppendBytes(append(b, ReferencePrefix), member), ref...)
}
