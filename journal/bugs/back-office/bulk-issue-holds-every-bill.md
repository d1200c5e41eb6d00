# A bulk issue kept every bill, receipt and result in memory

**Found by** an independent check of 0.4.0, by a model.

**How it showed.** An issue of 400,000 bills took 2.7 GB.

**Cause.** `Source.Read` kept one list of whole items, and `Issue` hung each outcome on its item, which came to 1.7 kB a bill. The command kept each result as well, and then built its whole output in one buffer.

**Fix.** A sound item that shares no number or content with another is kept packed, and each pass gives out copies, so no outcome stays alive.
An item is packed only if unpacking gives the very same item. All others stay whole, and the checks for rivals run on those as before.
The command keeps only each result's printed line, and writes the lines one by one.

Reading the source twice would take less still. But a pipe can be read only once, and a file may change between the passes.

**Where else.** `Plan.Write` still returns a list of whole items. It has no outcomes, and its memory was not measured.

**Test.** `TestTheMemoryThatEachIssuedBillKeeps` finds 135 bytes a bill, and failed on the old code. It weighs the list after the run, since a first try that let the list go found nothing.
With copies of `samples/bill.json` piped to `bill issue --json` on three nodes, the peak resident memory was:

| bills | before | now |
|---|---|---|
| 100,000 | 452 MB | 168 MB |
| 400,000 | not repeated | 411 MB |

On 14 lines, with a repeat and a fault among them, the old and the new command print the same bytes as text, as JSON and in a dry run.

**Cost.** Memory still grows with the source, by about 1 kB a bill. A Go program must take each outcome from the item that `Issue` yields, and not from another pass over what `Read` gave.
