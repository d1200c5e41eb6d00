# A gateway's log missed the writes just after its first named token

**Found by** an independent test of the gateway, by a model.

**How it showed.** Of 100 writes that began after `gateway token add` had ended, 47 had no line.

**Cause.** A gateway relies for a second on having seen no named token.

**Fix.** The command waits for that second after it has made the first token. Looking at the folder for each write would have put a disk on the path of gateways that keep no log.

**Test.** `TestAFirstTokenIsInForceOnceItsCommandEnds`, and the tester's script, which failed on the old code.

**Cost.** One second, once.
