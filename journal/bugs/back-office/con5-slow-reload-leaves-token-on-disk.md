# A slow reload left the token on the browser's disk

**Found by** an independent test of the fixes to the gateway and the console, by a model.

**How it showed.** The console's script took 6 s to arrive after a reload. After "Sign out" and a clean exit, a token that worked was in Chromium's files.

**Cause.** The [earlier fix](sdk5-closed-browser-stays-signed-in.md) passed the token through `sessionStorage` during a reload, on the wrong guess that this was too brief to reach the disk. Chromium writes that storage within seconds, and a removal only appends to its log.

**Fix.** The hand-over is gone. The token is never stored.

**Elsewhere.** Unfinished writes are stored, but encrypted, and without the token. A browser's password manager keeps a token only if its user says so.

**Test.** "a token is in no storage, even during a reload…" in `web/console/test/truth.test.ts`. It was seen to fail on the old code. The script that showed the bug expected to stay signed in through the reload. Its replacement in `internal/lab/known/testdata/fixed` signs in again if it is asked to, and searches the same files.

**Cost.** Every reload asks for the token.
