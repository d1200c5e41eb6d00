# Whoever restored a closed browser was signed in

**Found by** an independent test of the console, by a model.

**How it showed.** The checker quit Chromium. It was started again with its last session, and approved a transfer with no token typed.

**Cause.** The token was in `sessionStorage`, which browsers write to disk and restore.

**Fix.** The token is in the page's memory. Only when `pageswap` announces a reload is it put in `sessionStorage`, and the next page takes it out at once. A tab that closes gets no such event. A token that 0.4.0 left there is deleted unused.

Clearing the storage at `pagehide` would miss a crash. Storing the token there with a short expiry would leave it readable on disk after every close. A reload that brings a proxy's error page still leaves it in that tab's storage, where the console ignores it after 10 s.

That hand-over still left the token on disk, and [has been removed](con5-slow-reload-leaves-token-on-disk.md).

**Elsewhere.** Stored writes are encrypted under the token, and were thus readable too.

**Test.** "a token outlasts a reload, but is in no storage…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** Leaving the console signs you out, unless the browser keeps the page in memory. So the verifier now opens in a new tab. A browser without `pageswap` asks for the token after a reload.
