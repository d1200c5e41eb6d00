# Writes stayed stopped after a path was sound again

**Found by** an independent test on real packets, by a model.

**How it showed.** After a path had dropped full packets for 20 to 45 s, nothing committed for up to 30 s more.

**Cause.** TCP backed off on every strand that had carried a full packet, and nothing closed one. Small reports kept the link up.

**Fix.** A strand is reset at TCP's third timeout in a row. A link is dropped when a lane has been stuck for 2 s with no progress, or 8 s on a path that overflows.
During an overflow no block was ever sent again, since TCP would. Now one is after 1.5 s, as its strand may be gone. The script's worst wait is 0.4 s.

`TCP_USER_TIMEOUT` was not used: it ends a connection without a reset, so the side that dials would not replace it.

**Tests.** `TestAStrandOnWhichTCPBacksOffIsReset`, `TestALinkWhoseLaneStandsStillIsDroppedThoughReportsCome`.

**Cost.** More handshakes on a very bad line.
