# A failed read passed for "not late"

Found by an independent test of the gateway and the client protocol, by a model.

**How it showed.** A late presentation that was saved just before an outage got a 200 without `late`.

**Cause.** The client dropped the error of the read that follows the write.

**Fix.** The result is `Unknown`, and the repeat gives the whole answer. Every other discarded result in the client, the gateway and the
feed was read. Three more stood in for a row that does not decode: in lists, in the versions of a repeated presentation, and in the row of a
reference. They now give "bad-answer"; only a broken node can show them, and they have no test.

**Test.** `TestAPresentationIsNeverCalledTimelyForWantOfARead`.

**Cost.** A saved presentation can be answered 504.
