package gateway

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func recordRoutes() []*route {
	return []*route{
		get("/v1/records/show", "showRecord", "Read a record's latest value, in base64.", func(c *call, in *documentQuery) (*client.Record, error) {
			return c.Client.Record(c.ctx, in.read(), in.ID)
		}),
		history(trade.KindRecord, "recordHistory"),
	}
}

// NewValue sets a record.
type NewValue struct {
	ID      string  `json:"id" doc:"The record's key: up to 200 bytes of UTF-8."`
	Value   []byte  `json:"value" doc:"Up to 64,000 bytes, in base64."`
	Shared  bool    `json:"shared,omitempty" doc:"Create a record that any member may write."`
	Version *uint64 `json:"version,omitempty" doc:"Compare and set: 0 means that the record must be new. Without it, send an Idempotency-Key."`
}

func (v *NewValue) fill(a *client.Action) (*File, error) {
	a.Document, a.Value, a.Shared = v.ID, v.Value, v.Shared
	if v.Version != nil {
		client.AtVersion(*v.Version)(a)
	}
	return nil, nil
}
