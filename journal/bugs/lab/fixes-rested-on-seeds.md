# Three fixes were tested only by seeds that could drift

**Found by** the project's own check before 0.2.0. Two of the seeds had indeed ceased to reach their bugs. Each fix now has [a script, and a planted bug that it catches](../../checks/loosened-tests.md#fixes-that-rested-on-seeds).
