# A sorted manifest lost the bills above its header

**Found by** an independent test of the bulk issue, by a model.

**Symptom.** Sorting put the header of 24 bills in line 13. The issue saved 12, named no other, and exited 0. A manifest that was cut short in its last cell passed too, with `bank2:c1` for `bank2:c17`.

**Cause.** Up to 19 lines above the header were taken for a title, unread. A cut was noticed only if it had removed a whole cell.

**Fix.** The checks are in `bulk/csv_whole.go`. A manifest is refused if a line above the header has a checksum, or looks in other ways like a line of a plan.
We refuse such lines, and do not read them as bills, since a title may look like one.
A last line with no line end is refused if it stops in one of the bill's terms, also if that cell is empty. Refusing every missing line end would be simpler, but some spreadsheets write none, and a plan's last column is the note.

**Elsewhere.** We looked for other ways in which a line can vanish, and found two. Between two ditto marks in the note column, the next bill's line became part of a note.
With carriage returns for line ends and one line feed, all the lines became part of the header. Both are refused now. A cut in JSON Lines is no JSON, and a folder's result lists each file.
A file that is cut between two lines, or in a note, cannot be told from a shorter one. Its result lists what was issued.

**Test.** `TestASlipInAManifestIsNamed`, whose six new cases fail on 0.4.0. `FuzzManifest` ran on the new code.

**Cost.** A manifest whose last column is a term needs its last line end.
