# The console's check removed files that other builds were embedding

**Found by** CI, in one run of three.

**How it showed.** A script of a fixed bug could not build `tidewater`, for want of `web/console/dist/console.js`.

**Cause.** The check deleted `dist/` and built it again, while the scripts ran beside it.

**Fix.** It builds into a folder of its own, and compares that. The verifier's check already did.

**Cost.** A stale `dist/` is no longer mended by the check, which says how to do it.
