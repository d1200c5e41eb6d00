package scenario

import (
	"strings"
	"testing"
)

func TestUpFoundsASetThatNoOneMemberCanFork(t *testing.T) {
	d := newDesk(t)
	for flags, want := range map[string]string{"": "8 nodes are running", "--members 5": "4 nodes are running", "--nodes 7": "one member could fork this ledger"} {
		said := d.shell("bank1", "tidewater up --dir new "+flags+" 2>&1; tidewater down --dir new && rm -r new", 0, want)
		d.equal("the warning for up "+flags, strings.Contains(said, "do not bear"), flags == "--nodes 7")
	}
}
