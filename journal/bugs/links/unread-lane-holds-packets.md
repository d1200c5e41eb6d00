# A dishonest peer could fill a node's memory through a lane that it never opened

**Found by** reading the code of long links. Release 0.3.0 has the bug too.

**How it showed.** In a test, 20,000 packets that carried 10,000 bytes of a lane held 31 MB.

**Cause.** A lane's inbox was limited to 32 MiB of the lane's bytes, but it kept each piece as a slice of its packet. A full packet of parity can
rebuild to a piece of one byte, or of none. Nobody reads a lane until the peer says that it has moved, so an admitted peer could add such pieces without end.

**Fix.** The inbox copies the bytes into one buffer, so it holds what it counts. A limit on the number of pieces would also have needed a new rule for honest senders.

**Test.** `TestALaneThatNobodyReadsHoldsOnlyItsBytes`.
