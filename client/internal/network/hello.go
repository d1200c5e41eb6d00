package network

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// greetEvery keeps the client's clock fresh at the nodes, which hold ledger time to the members' clocks.
const greetEvery = time.Minute

// greet tells the node what it should know of this client. It is the link's first call.
func (l *Link) greet() {
	hello := protocol.Hello{Fences: true, Renews: true, Extras: true, Crowding: true, Trip: true, Rivals: !l.Node.Trusted, Clock: l.Node.network.config.OwnClock()}
	_, _ = l.send(protocol.KindHello, protocol.JSON(hello), openCall{waiter: greeting{l}})
}

type greeting struct{ link *Link }

func (g greeting) Answered(a Answer) { g.link.answered.Store(!errors.Is(a.Err, ErrLinkLost)) }
