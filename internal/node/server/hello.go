package server

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// maxHelloSize keeps the call quick, since it is answered on the goroutine that reads the connection.
const maxHelloSize = 1 << 10

// latestClock is in the year 10,889. A later reading could overflow.
const latestClock = 1 << 48

// greet takes note of what a client says of itself.
func (c *session) greet(frame protocol.Frame) error {
	if len(frame.Body) > maxHelloSize {
		return protocol.Failf(protocol.CodeInvalid, "a Hello has at most %d bytes, not %d", maxHelloSize, len(frame.Body))
	}
	hello, err := protocol.ParseJSON[protocol.Hello](frame.Body)
	if err != nil {
		return err
	}
	c.moveWrites() // it says nothing of those that came before it
	c.hello.Store(hello)
	if hello.Clock > 0 && hello.Clock < latestClock {
		c.untold, c.untoldAt = hello.Clock, time.Now()
		c.tellClock()
	}
	c.reply(frame.Call, protocol.Raw(nil), nil)
	return nil
}

// tellClock counts the client's clock once its key is known to be a member's. A node that is catching up learns that late.
func (c *session) tellClock() {
	if member, found := c.roster.Member(c.reader); found && !member.Left && c.untold != 0 {
		own, _ := c.roster.Directory().Node(c.Name)
		c.Pipeline.Clock.Members.Note(member.Name, c.untold.Add(time.Since(c.untoldAt)), own.Owner)
		c.untold = 0
	}
}

// fences tells whether the leader is to hear that this client sets fences. Until version 4 is in force the
// leader may run release 0.3.0, which cannot parse that.
func (c *session) fences() bool {
	hello := c.hello.Load()
	return hello != nil && hello.Fences && c.roster.ApplyVersion >= 4
}

// renews tells whether the client sets fences, and gets past one that has stopped a write which it still wants.
func (c *session) renews() bool { return c.fences() && c.hello.Load().Renews }

// getsRivals tells whether the client has asked for the entries behind its conflicts, and may read any entry.
func (c *session) getsRivals() bool {
	if hello := c.hello.Load(); hello == nil || !hello.Rivals {
		return false
	}
	member, known := c.Pipeline.Committed().Roster.Member(c.party.Load().name)
	return known && !member.Left
}
