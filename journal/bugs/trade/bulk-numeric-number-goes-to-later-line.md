# A line whose number was a JSON number lost it to a later line

**Found by** an independent test of the clients, by a model.

**How it showed.** A line with `"number": 4711` was refused for the type, and a later one with `"4711"` was issued. The first, once mended, was a conflict.

**Cause.** The search for the numbers of a document at fault looked only at strings.

**Fix.** It takes JSON numbers too, as they are written.

**Test.** `TestANumberOfTheWrongTypeIsKeptForItsLine`.

**Cost.** None.
