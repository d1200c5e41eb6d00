# A running monitor writes over a file that has taken its anchor's place (open)

**Found by** a model that read the code for [the list of what is overwritten](where-evidence-and-keys-are-let-go.md).

**How it shows.** A salted receipt was moved to `anchor.json` in the folder of a running monitor, on three real nodes. After the next write the monitor had replaced it, and said nothing: 2 runs of 2. A monitor that starts on
the same file refuses it. By the code, a later anchor or one from the other side of a fork goes the same way, uncompared, though an anchor is promised to move only forward and by proof. Two commands that share one file can do that to each other.

**Cause.** `monitor` and `anchor` read the file once, as they start. `pin` then checks only that it is no export's.

**Tried.** Nothing. `pin` could read the file again, and refuse one that is not what the command last read or wrote.

**Test.** `TestAFileThatTookAnAnchorsPlaceIsNotPinnedOver` is expected to fail, as `anchor-replaced-unread`.
