# Can states that are damaged in the same rows be mended?

A study said no: the entries that made the rows are lost, so is every copy of the rows, and a digest cannot be inverted. Two models that had not written it checked that, one by reading and one by running.

| case | result |
|---|---|
| One bit is wrong in the same page on every node, as in the old test. | **The claim is false.** The page's CRC names the bit, and the state's digest judges the result. `TestStatesWithOneWrongBitInTheSameRowsMend` has it in the checksum, the length, a row and the page's last byte. |
| The rows are destroyed some seconds after the range was lost, before any vote. | **False.** The nodes had the rows when they noticed the loss, and now store a snapshot then. `TestStatesAreSafeBeforeTheMembersAcceptALoss` restores three real nodes from one. |
| The page is zeroed on every node, and no snapshot exists. | **True.** No byte of the rows is left, and a page has far more possible contents than could be tried against the digest. |
| A few bytes are wrong, or each node has other wrong bytes in the same page. | Not built. A search or a vote among the copies could mend some of these. The nodes treat them as the case above. |

The old nodes gave no refusal to demand: they said `opening` for ever. They now name the lost range and the first key that no source has, in `/readyz` and `status`, and go on looking for a copy.
