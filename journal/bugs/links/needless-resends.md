# Needless resends counted as loss

**Found by** a model's reading of the code.

**How it showed.** In a test of the pacer, the resends that follow a short pause cut a limit of 150 Mbit/s to 19, and ended a path's clean record.

**Cause.** TCP learns that a resend was needless a round or two later. Only the search for a bad line waited for that.

**Fix.** `pacer.adjust` takes off the needless ones, and cuts for loss without a queue only after three lossy rounds. A record is restored once all its resends have proved needless.

**Test.** `TestResendsThatProveNeedlessAreNoLoss`.

**Cost.** A policer is answered two rounds later.
