# A sound strand was dropped on a link that only the other side had found long

**Found by** a model that judged the [tests that had become easier](../../checks/loosened-tests.md#8db1bfa), which has the cause and the fix.

**Test.** `TestAStrandThatWasBegunEarlyJoinsItsLink`. Without the fix it fails about one time in five on busy cores.

**Cost.** None.
