# A retiree that could not erase its key stopped

**Found by** an independent test, by a model.

**How it showed.** With its key on a read-only volume, a retiree exited at the handover and at every start, just when the voters might need its history.

**Cause.** A failure to erase was fatal.

**Fix.** It goes on without using the key, and tries again each second. It is not called safe to switch off meanwhile, and `status` names the cause.

**Test.** `TestAnErasingThatACrashCutShortIsFinished`, which used to expect the refusal to start.

**Cost.** None that is known.
