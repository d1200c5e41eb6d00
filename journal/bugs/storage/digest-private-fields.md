# The digest wrote into the standard library's private fields

**Found by** a model's review of the code. It never showed as a wrong digest.

**Cause.** To save two allocations a row, `lthash` wrote an AES key schedule into `crypto/cipher`'s own structure, with `unsafe`, after a check of its layout
([the cost of a write](../../decisions/cost-of-a-write.md)). Every node must agree on that digest under every later Go.

**Fix.** Each row gets a new cipher from the public interface. The digest is the same: the package's tests compare it with a naive twin and a fixed value.
`TestTheStreamIsUsedAgain` went with the code that it tested.

**Cost.** Each row that is hashed allocates 1 KB. The earlier measurement put that at about 1.4 µs a write. It was not measured again on a quiet machine.
