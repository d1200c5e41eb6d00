# While lookups failed, one reset of the connections halted the ledger

**Found by.** A model that ran real nodes with a mock nameserver.

**How it showed.** The nameserver answered SERVFAIL, and a firewall reset all connections for a second. No write was saved until the names resolved again.

**Cause.** The dialer took a name's last addresses only after 250 ms of silence. An error that came sooner ended the dial.

**Fix.** Any failure leaves the last addresses in use, and a dial that then fails names both causes. We did not except "no such name": a lapsed
domain or a resolver with the wrong view gives that answer too, and every caller checks the key that answers. An HTTP proxy keeps its address as well, unless
its password would go there in the clear. We did not put addresses on disk, where a stale one would outlive a restart, which is an operator's cure for it.
So a program that starts during the failure cannot dial a name. A node that does is still dialled by its peers.

**Test.** `TestANameThatFailsToResolveKeepsItsLastAddress`, and the find's script.

**Cost.** None.
