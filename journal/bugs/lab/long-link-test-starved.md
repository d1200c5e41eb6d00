# The test of a long link's strands failed once in CI (cause inferred)

**Found by** CI, while all packages ran at once. Neither the test nor the links had changed since 0.4.0.

**How it showed.** `TestALongLinkLosesNothingAsItsStrandsComeStallAndDie` never saw the last frames of one lane. It had taken 4 s to send them.

**Cause, by inference.** The test runs in real time. A link whose ends are starved is dropped, with the frames that it holds, and the test demands that it stays.
With 70 copies on one core, 16 of the first 68 runs failed, with frames missing. The failed run in CI does not say whether its link was dropped, so a stuck lane is not ruled out.

**Change.** CI runs that package before the others, and not beside them. The test is unchanged. No second reader has checked this yet.
