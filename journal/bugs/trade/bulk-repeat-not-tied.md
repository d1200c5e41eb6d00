# The printed repeat of a bulk issue took other bills

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** The repeat of an unfinished run issued whatever the path held by then.

**Cause.** It was left untied on purpose, so that it would take mended documents. But the user's own command does that, and a printed repeat
is said to be safe.

**Fix.** The repeat carries `--input`, a digest of each bill's number, terms and checksum. With that flag the whole source is read and
compared before anything is sent.

**Test.** `TestAPrintedRepeatSavesTheBytesThatWereGivenOrNothing`.

**Cost.** A repeat begins to send only once it has read everything. A run that could not open one of its files prints a repeat with no
digest, since that must take more than the run has seen.
