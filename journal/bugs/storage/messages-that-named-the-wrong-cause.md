# Two messages gave one cause for every failure of their kind

**Found by** the checks of 0.4.0, by models.

| how it showed | cause | fix | test |
|---|---|---|---|
| A skewed clock and an archived object both gave "the bucket refuses the credentials". | `Bucket.explain` said so of every 403. | Each has its own message and remedy. | `TestARefusalThatIsNotOfTheCredentials`, with a mock |
| A node on a read-only disk "seems to be running". | Three callers said so of any failure to take the node's lock. | `Node.Lock` tells a file that cannot be opened from a lock that is taken, for all of them. | `TestANodeThatCannotOpenItsLock`, with a folder in the file's place |

Both tests were expected failures before. The locks of the data folder, the store, the counter and an audit only ask whether another process runs, and give the system's error.
