# An export that had gone on under a replaced order filled no hole

**Found by** an independent test of [the fix for void exports](ops6-export-past-base-fills-nothing.md), by a model.

**How it showed.** A second order replaced the first, and its nodes lacked one old bundle. The only copy was an export that had been updated under the first. Nodes and plans refused it, and advised installing the replaced order.

**Cause.** They verified the export's anchor first, though a node checks every entry against its own tree.

**Fix.** A node opens such an export for its entries alone.

**Elsewhere.** [Plans refused it too.](plan-takes-no-export-of-replaced-order.md)

**Test.** `TestAnExportThatWentOnUnderAReplacedOrder`. The find's script failed on the old code, and now holds with its control.

**Cost.** None.
