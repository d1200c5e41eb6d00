package client

// The book's names, for tests that run real nodes.
var (
	KeepNames     = (*Client).keepNames
	NamesByID     = (*Client).namesByID
	NamesByNumber = (*Client).namesByNumber
)
