# By default, up founded a ledger that one member could fork

**Found by.** A model that read the defaults of 0.4.0.

**How it showed.** `tidewater up` founded seven voters, while `found` demands `--unprotected` for an odd set.

**Cause.** The default was older than the protection.

**Fix.** It founds eight, which go on through three failures as seven do. With fewer members it founds the largest even number that gives each at most one voter.
Three members can have no such set. For them, and for `--nodes 7`, it says that one member could fork the ledger.

**Where else.** `demo` and the tests' own networks are thrown away, and keep their sizes.

**Test.** `TestUpFoundsASetThatNoOneMemberCanFork`, which fails on the old code.

**Cost.** One more process. A script that adds a node named n8 to a default network must pass `--nodes 7`, or use another name.
