package client

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// greetEvery keeps the client's clock fresh at the nodes, which hold ledger time to the members' clocks.
const greetEvery = time.Minute

// greet tells the node what it should know of this client. It is the link's first call.
func (l *link) greet() {
	hello := protocol.Hello{Fences: true, Renews: true, Extras: true, Crowding: true, Trip: true, Rivals: !l.node.trusted, Clock: l.node.client.ownClock()}
	_, _ = l.send(protocol.KindHello, protocol.JSON(hello), openCall{waiter: greeting{l}})
}

type greeting struct{ link *link }

func (g greeting) answered(a answer) { g.link.answered.Store(!errors.Is(a.err, errLinkLost)) }
