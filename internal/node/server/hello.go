package server

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/version"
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

// fences tells whether the client has promised to set fences. One of release 0.4.0 promises no renewal, and so could be stopped for good.
func (c *session) fences() (bool, error) {
	hello := c.hello.Load()
	if hello != nil && hello.Fences && !hello.Renews {
		return false, protocol.Failf(protocol.CodeInvalid, "node %s runs release %s, which takes writes only from clients of release %s or later: upgrade this program", c.Name, version.Code, version.OldestPeer)
	}
	return hello != nil && hello.Fences, nil
}

// getsRivals tells whether the client has asked for the entries behind its conflicts, and may read any entry.
func (c *session) getsRivals() bool {
	if hello := c.hello.Load(); hello == nil || !hello.Rivals {
		return false
	}
	member, known := c.Pipeline.Committed().Roster.Member(c.party.Load().name)
	return known && !member.Left
}
