package client

import "tidewater.example/tidewater/internal/protocol"

// greet tells the node what it should know of this client. It is the link's first call.
func (l *link) greet() {
	_, _ = l.send(protocol.KindHello, protocol.JSON(protocol.Hello{Fences: true}), openCall{waiter: greeting{l}})
}

type greeting struct{ link *link }

func (g greeting) answered(a answer) { g.link.greeted.Store(a.err == nil) }
