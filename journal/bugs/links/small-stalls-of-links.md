# Four small faults of links

**Found by** a model's reading of the code. Each was then shown by a test of its package, and none on real nodes.

| fault | fix | test |
|---|---|---|
| A node at a dead node's address was greeted ten times a second by those who dialled the dead one. It moved its frames to each such link, and lost them as that closed. | A dialler that finds another listed node's key hangs up before the greeting. One of 0.2.0 still greets. | `TestANodeAtAnothersAddressIsNotGreeted` |
| Seeds were asked only with no link at all, so two stale nodes kept each other ignorant. | They are asked while there is no majority in reach, and seldom while any voter is missing. | `TestSeedsAreAskedWhileVotersAreOutOfReach` |
| A closed socket stayed in its epoll set while the deathwatch held it, and the reader spun. | After 100 vain turns the reader rests 1 ms between them. | `TestAClosedSocketThatIsHeldElsewhereTakesNoProcessor` |
| The deathwatch was ended in silence after one late write, which a pause of the node itself could cause. | It gets a second try, and its loss is logged. No test times a pause so. | `TestTheLossOfAWatcherIsToldOnce` |

**Cost.** One more greeting for each seed every 30 s while a voter is down.
