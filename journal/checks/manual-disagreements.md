# Seventeen places where the manual disagreed with itself

A model listed them while it gathered the promises of 0.2.0. Another settled each against the code. The stronger promise stands, unless it cannot be kept.

| | the two claims | what stands, and why |
|---|---|---|
| 1 | A revoked key is "refused", or "not now". | Both, at two levels. `apply` refuses that signed request. The write may be saved under another key, so a client that said "refused" [could be wrong](../bugs/client/not-now-never-lifts.md). |
| 2 | "Refused" is for ever, or a vote lifts it. | For ever: [the rules were mended](../bugs/trade/refused-not-final.md). A gateway's 400, 401 and 404 keep the word, since programs match it. They judge no write, and the glossary says so. |
| 3 | An expired write is refused, or signed again and saved. | As 1: the request expires, and the write does not. |
| 4 | No copy is saved after `Until`, or one can commit later. | The first, in the time of committed entries. Dates never fall, so every copy lies before the first entry that is dated later. No clock can give that bound: a majority may hold the copy through an outage. |
| 5 | Any write can be sent again, or a run without a flag is a new write. | A write is its version or reference. Two runs that name neither cannot be told from two writes that are both meant. The error of the first gives the way to repeat it. |
| 6 | A duplicate gets its receipt for ever, or "unknown", or "not now". | For ever, from a node that holds the entry. One that lacks it cannot tell a duplicate from a conflict, and says "unknown". "Not now" is for reads. |
| 7 | A feed goes on past an accepted loss, or stops. | It stops and names where to go on. Going on unasked would break the stronger promise, that a feed has no gap. |
| 8 | Any clock counts as up and no jump moves time, or neither. | Any clock counts as up, so the [wait for wrong clocks](../bugs/consensus/slow-clocks-at-change-of-leader.md) is an open bug. A jump that lasts [cannot be told from an outage](../bugs/consensus/most-clocks-wrong.md), so that promise now names its hour. |
| 9 | A narrow link causes no election, or can. | The promise. The election behind a path that drops without queueing is an open bug. No fix was tried here. |
| 10 | A join does not slow commits, or doubles the p99. | The promise, which is marked as missed on an old ledger. No fix was tried here. |
| 11 | A lying leader can only stall, or can fork. | It [can fork](../bugs/consensus/lying-voter.md). |
| 12 | An outsider cannot read, or gets the directory. | It reads no write or row. It does get the directory, the leader and a root entry: a node that lags cannot tell an outsider from a new key, whose client needs those to find a node that knows it. |
| 13 | Waits of 10.9 s, or of 9 s. | Both were [measured](../measurements/a-disk-each.md): after a kill, and after a pause. |
| 14 | A connection too many is closed, or told "busy". | The party that has most loses its newest, or is told "busy" if it is the one that dials. One page says it now. |
| 15 | `Timeout` bounds a call, or a read may outlast it. | A read goes on while its answer arrives, or a page that is too large for a slow link could never be read. A context's deadline is the hard bound. |
| 16 | A name may begin with a digit or `-`, or not. | It begins with a letter, as `entry.CheckName` has it. |
| 17 | A retiree erases its key at the handover, or when it is safe to switch off. | At the handover. "Safe" comes later, and says that too. |
