# After a recovery, a feed named a cursor that skipped unhandled events

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A handler failed on eleven events, and a recovery kept ten of them. The refusal named a cursor past all ten.

**Cause.** [An earlier fix](sdk4-piped-cursor-voids-sound-events.md) judges how far events were handed out. Its advice took handed out for handled.

**Fix.** `Query.Lagging` tells the client where the cursor's file stands, and the advice never goes past that. The position from which to undo is unchanged.

**Looked at too.** A running piped feed gave the same advice, and the same change mends it.

**Test.** `TestTheWayOnAfterARecoverySkipsNoUnhandledEvent` failed on the old code.

**Cost.** Events that were handled and not marked come again, as after a crash.
