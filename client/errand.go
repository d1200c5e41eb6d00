package client

import (
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/receipt"
)

// An errand says what the steps of one call are for. A call that has one derives a Client that holds it, and takes its steps
// on that. The derived Client shares all else with the first, and is never given to a caller.
type errand struct {
	// prepares says that the reads prepare a write. Any node may answer those, whatever Options.Node says: a write needs a
	// majority, and must not also need one particular node.
	prepares bool
	// previews says that no write may be signed. forApproval is then the action's ForApproval.
	previews, forApproval bool
	// call, if set, learns the outcome of each write.
	call *wholeCall
	// sealedUnder, if set, says that the writes issue a sealed id, with a key that fits only that recovery order.
	sealedUnder *receipt.Trust
	// afterVainRound, if set, is called whenever all nodes in reach have failed to answer a question.
	afterVainRound func()
}

// on returns the client for an errand.
func (c *Client) on(e errand) *Client { return &Client{common: c.common, errand: e} }

// preparing returns a client that goes on with c's errand, and whose reads prepare a write.
func (c *Client) preparing() *Client {
	e := c.errand
	e.prepares = true
	return c.on(e)
}

// meanwhile returns a client for work that prepares later writes, and so is no part of the call that starts it.
func (c *Client) meanwhile() *Client { return c.on(errand{prepares: true}) }

// question returns whom to ask, given the node that the caller names, if any. If order is set, the question ends once the client has another.
func (e *errand) question(named string, order *receipt.Trust) network.Question {
	if e.prepares {
		named = ""
	}
	return network.Question{Node: named, Order: order, AfterVainRound: e.afterVainRound}
}

// failure returns the error of a question as its caller is to see it, or nil.
func (e *errand) failure(f *network.Failure) error {
	if f == nil {
		return nil
	}
	return e.weigh(errorOf(f))
}

// weigh corrects the error of a read that prepares a write, since it is that write's error.
func (e *errand) weigh(failure *Error) *Error {
	switch {
	case !e.prepares:
		return failure
	case e.previews:
		return failure.unjudged()
	}
	return failure.unjudged().doubted()
}

func (e *errand) servesWrite() bool { return e.prepares || e.call != nil }
