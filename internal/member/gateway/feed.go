package gateway

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
)

const (
	// A page of a member's feed may have to pass millions of others' entries, so it ends after this long.
	feedPageTime = 250 * time.Millisecond
	// A page or a stream holds about this many bytes of entries at a time, however slow its reader.
	feedBytes = 256 << 10
)

func feedRoutes() []*route {
	stream := get("/v1/feed/stream", "streamFeed", "Follow the feed as server-sent events. It resumes after Last-Event-ID.", (*call).stream)
	stream.media = "text/event-stream"
	return []*route{get("/v1/feed", "readFeed", "Read a page of committed writes, in order.", (*call).feedPage).on(feedLane), stream.on(feedLane)}
}

type feedQuery struct {
	From   uint64 `json:"from,omitempty" doc:"The first position. To resume, give cursor instead."`
	Cursor string `json:"cursor,omitempty" doc:"Go on after a page's cursor, or a stream's id. One from another ledger or feed is refused."`
	Member string `json:"member,omitempty" doc:"Only the writes that this member made, or that name it. The default is the gateway's own member, or all for an auditor."`
	All    bool   `json:"all,omitempty" doc:"Every member's writes, each checked against a certificate."`
}

func (c *call) query(in *feedQuery) (client.Query, error) {
	query, own := client.Query{From: in.From, Member: in.Member, Bytes: feedBytes, MarkLate: true}, c.Client.Profile()
	if !in.All && !own.Auditor {
		query.Member = cmp.Or(in.Member, own.Name)
	}
	query.States = query.Member != ""
	if in.Member != "" && (in.All || entry.CheckName(in.Member) != nil) {
		return query, malformed(`give either a member's name or "all"`)
	}
	if in.Cursor != "" {
		return c.Client.Resume(query, client.Cursor(in.Cursor))
	}
	return c.Client.Pin(query), nil
}

type feedPageQuery struct {
	feedQuery
	Limit uint64 `json:"limit,omitempty" maximum:"1000" doc:"The default is 100."`
}

// FeedPage is a run of the feed. It may be short, or empty, and still have more after it.
type FeedPage struct {
	Position uint64         `json:"position" doc:"The ledger's last, as of a moment after the request began."`
	Events   []client.Event `json:"events"`
	Next     uint64         `json:"next" doc:"The from of the next page."`
	Cursor   client.Cursor  `json:"cursor" doc:"Store this once the events are handled, and give it to get the next page."`
	More     bool           `json:"more" doc:"The feed has not reached position yet."`
}

func (c *call) feedPage(in *feedPageQuery) (*FeedPage, error) {
	query, err := c.query(&in.feedQuery)
	if err != nil {
		return nil, err
	}
	now, err := c.Client.Get(c.ctx, client.Read{})
	if err == nil {
		err = c.Client.CheckStart(c.ctx, query)
	}
	if err != nil {
		return nil, err
	}
	page, began, size := &FeedPage{Position: now.Position, Events: []client.Event{}}, time.Now(), 0
	for limit, from := pageSize(in.Limit), query.From; query.From <= now.Position && len(page.Events) < limit && size < feedBytes && time.Since(began) < feedPageTime; {
		query.Limit = 3 * limit // root entries count against it, and on a quiet ledger every other entry is one
		span, err := c.Client.Entries(c.ctx, query)
		if err != nil && query.From == from {
			return nil, err
		} else if err != nil {
			break // The next page begins with what cannot be read.
		}
		for event, err := range span.Events() {
			if err != nil {
				return nil, err
			}
			page.Events = append(page.Events, event)
		}
		if query.From = span.Next; len(page.Events) > limit {
			query.From, page.Events = page.Events[limit].Position, page.Events[:limit]
		}
		for _, e := range span.Entries {
			size += len(e.Bytes)
		}
	}
	page.Next, page.Cursor, page.More = query.From, c.Client.CursorAt(query), query.From <= now.Position
	return page, nil
}
