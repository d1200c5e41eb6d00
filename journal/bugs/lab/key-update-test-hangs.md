# The test of unread key updates hung for a quarter of an hour

**How it showed.** `internal/node/hub` took 943 s in one run of all tests, and passed. Alone, 16 of 24 runs of `TestUnreadAnswersToKeyUpdatesAreBounded` did not end within 6 s. The package had not changed.

**Cause.** It was in the test. The client reads nothing, and thousands of answers of 27 bytes overran its receive buffer while its window was still open. Linux 6.18 then
dropped the hub's segments with the acknowledgements in them. `ss` showed both ends retransmitting at the longest timeout, so the hub got no more key updates, and only TCP's giving up ended the test.

| tried | runs that did not end |
|---|---|
| as it was | 16 of 24 |
| no limit on the receive buffer | 9 of 24 |
| a buffer of 4 MiB | 12 of 24 |
| a large echo first, and no limit on the buffer | 15 of 48; the kernel grew the buffer to 8 MiB and took the answers in |
| a large echo first, with the buffer of 256 KiB | 0 of 48, and 0 of 8 under the race detector |

**Fix.** One large echo closes the client's window in good order before the key updates begin. The test's bound is unchanged.
