# A running monitor wrote over a file that had taken its anchor's place

**Found by** a model that read the code for [the list of what is overwritten](../../checks/where-evidence-and-keys-are-let-go.md).

**How it shows.** A salted receipt was moved to `anchor.json` in the folder of a running monitor, on three real nodes. After the next write the monitor had replaced it, and said nothing: 2 runs of 2. A monitor that starts on
the same file refuses it. By the code, a later anchor or one from the other side of a fork goes the same way, uncompared, though an anchor is promised to move only forward and by proof. Two commands that share one file can do that to each other.

**Cause.** `monitor` and `anchor` read the file once, as they start. `pin` then checks only that it is no export's.

**Fix.** `pin` reads the file again. It refuses whatever a start would, and an anchor that is neither the one that it last held nor the new one.

**Test.** `TestAFileThatTookAnAnchorsPlaceIsNotPinnedOver` failed before, and the finder's script passes.

**Cost.** Two commands can no longer share one anchor at once: the later exits with 3. There is no lock, so a file that arrives between the reading and the rename is still replaced.
