package server

import "tidewater.example/tidewater/internal/protocol"

func (c *session) list(call protocol.List, exact exactSize) (protocol.Body, error) {
	view, release, err := c.bulkView(call.Freshness, exact)
	if err != nil {
		return nil, err
	}
	defer release()
	reply := &protocol.ListReply{Names: namesOf(view.Roster(), call.Member), ScanReply: protocol.ScanReply{Size: view.Size(), Time: view.Time()}}
	keys, more, err := call.Keys(reply.Names, func(prefix, after []byte) (rows []protocol.Row, err error) {
		index, err := view.Scan(prefix, after, call.Limit)
		for _, row := range index {
			rows = append(rows, protocol.Row(row))
		}
		return rows, err
	})
	if err != nil {
		return nil, err
	}
	room := protocol.MaxPageSize
	for _, key := range keys {
		value, err := view.Get(key)
		if err != nil {
			return nil, err
		}
		if room -= len(key) + len(value); room < 0 {
			more = true
			break
		}
		reply.Rows = append(reply.Rows, protocol.Row{Key: key, Value: value})
	}
	reply.More = more
	return reply, nil
}
