# A paused program took its pause for a hung disk

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** After a pause of 2.2 s, new stale reads went behind the profile's session.

**Cause.** A regression of [frozen-profile-hangs-calls](frozen-profile-hangs-calls.md). A visit to the folder counted as hung by its age on the clock.

**Fix.** It counts as hung only once a caller has waited for 20 steps of 100 ms. A pause is one step.

**Test.** The find's script, and `TestAPausedProgramStillReadsTheProfilesSession`, which stops a process of its own for 3 s.

**Cost.** A call that comes during a hang's first 2 s waits 2 s of its own.
