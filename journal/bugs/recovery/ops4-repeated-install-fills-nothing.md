# A repeated install called a node a new voter, and left its data folder empty

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** Two operators gave their unstarted nodes an empty volume, and installed again. They were told to start them, and no write was saved.

**Cause.** The command took the order's file as proof that the disk had been filled, and reported the same role either way.

**Fix.** It looks at the disk. It fills an empty one again if the node has never been started, and its counter is the one that the first install began and has never advanced.
Otherwise it says that it has not filled it, and `--json` gives the role `empty-voter`. A blank counter alone would not do: a lost one is blank too, and a node that has
signed would then pass for whole.

**Where else I looked.** A node that had run, and had lost both its data and the order's file, got the same false report. It now gets the true one.

**Test.** `TestARepeatedInstallFillsOnlyANodeThatHasNeverRun` fails on the old code.

**Cost.** None that users would notice.

**Left.** A node that has been started on the empty volume is not filled. It needs a working majority of the others.
