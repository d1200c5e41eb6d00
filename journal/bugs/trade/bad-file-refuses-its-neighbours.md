# One malformed file got ten sound ones refused

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** Beside a malformed `BL-1.json`, `BL-10` to `BL-19` of the same size were refused as its copies.

**Cause.** A regression of [bulk-rerun-refuses-saved](bulk-rerun-refuses-saved.md), which went by names for any file at fault.

**Fix.** A malformed file is compared by its bytes. Only one that cannot be read at all goes by its name, and its neighbours are then "not
now".

**Test.** `TestAFileAtFaultHoldsUpNoOtherOfItsSize`, and the find's script.

**Cost.** None.
