package protocol

import (
	"bytes"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// maxNames bounds the members whose lists make up one: far more than a roster holds.
const maxNames = 1 << 16

// List asks for a page of a member's list. The index, the rows that it names and the roster that says whom
// the member has succeeded all come from one state, which separate calls cannot promise.
type List struct {
	Freshness
	List   trade.List
	Member string
	Kind   trade.Kind // 0 for every kind
	After  []byte     // the key of a row; empty for the first page
	Limit  int        // 1 to MaxRows
}

// Append appends the call.
func (l *List) Append(b []byte) []byte {
	b = append(entry.AppendBytes(append(l.append(b), byte(l.List)), l.Member), byte(l.Kind))
	return entry.AppendUint(entry.AppendBytes(b, l.After), uint64(l.Limit))
}

// ParseList parses the body of a KindList call.
func ParseList(b []byte) (List, error) {
	r := entry.NewReader(b)
	l := List{
		Freshness: readFreshness(&r), List: trade.List(r.Byte()), Member: r.Text(entry.MaxNameLength), Kind: trade.Kind(r.Byte()),
		After: r.Bytes(MaxKeyLength), Limit: readLimit(&r, MaxRows),
	}
	return l, r.Finish("call for a list")
}

// Keys merges the lists of some members, and returns the keys of one page's rows. scan must return
// Limit index rows, or all that there are.
func (l *List) Keys(names []string, scan func(prefix, after []byte) ([]Row, error)) (keys [][]byte, more bool, err error) {
	for _, name := range names {
		list := slices.Clip(trade.ListPrefix(l.List, name))
		prefix := list
		if l.Kind != 0 {
			prefix = append(prefix, byte(l.Kind))
		}
		rows, err := scan(prefix, slices.Concat(list, l.After))
		if err != nil {
			return nil, false, err
		}
		for _, row := range rows {
			keys = append(keys, bytes.TrimPrefix(row.Key, list))
		}
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		keys = keys[:min(len(keys), l.Limit)]
	}
	return keys, len(keys) == l.Limit, nil
}

// ListReply holds the rows that are on a list after exactly Size entries.
type ListReply struct {
	Names []string // whose lists they are on: the members that Member has succeeded, and itself
	ScanReply
}

// Append appends the reply.
func (l *ListReply) Append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(l.Names)))
	for _, name := range l.Names {
		b = entry.AppendBytes(b, name)
	}
	return l.ScanReply.Append(b)
}

// ParseListReply parses the reply to a KindList call.
func ParseListReply(b []byte) (l ListReply, err error) {
	r := entry.NewReader(b)
	for range r.Count(maxNames) {
		l.Names = append(l.Names, r.Text(entry.MaxNameLength))
	}
	rest := r.Rest()
	if err = r.Finish("page of a list"); err == nil {
		l.ScanReply, err = ParseScanReply(rest)
	}
	return l, err
}
