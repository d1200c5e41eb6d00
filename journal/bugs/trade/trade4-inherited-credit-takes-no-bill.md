# A successor could not draw on an inherited credit with a new bill

**Found by** an independent test of the rules of trade, by a model.

**How it showed.** bank1 had taken over bank5, with a credit in favour of `bank5:acme`. The next shipment's bill could lie only at `bank1:acme`, and no presentation of it was saved.

**Cause.** `lockBill` wanted the holder to be the beneficiary by name, and nothing new may get into a leaver's name.

**Fix.** From version 5, a successor that presents in the beneficiary's name may present a bill which it holds for the same customer in its own.
Earlier versions answer "not now", so that this release gives no refusal which the vote would undo. Letting the bill into the leaver's name was the other choice,
but a later vote could then have handed it to another successor.

The holder of such a bill may be no party to the credit, so the row for feeds now names it. The first try noted it after the honour had changed the holder, and the test caught that.

**Where else.** `checkUnpaid` already takes the two for one party. A dossier's reader does not ask who presents.

**Test.** `TestWhichBillsASuccessorMayPresent` and `TestAFormerSuccessorIsToldWhatBecomesOfItsBill` fail on the old code.
`TestEverySequenceOfEvents` held that a presented bill is always the presenter's, and that version 2 answers as the newest does. Those laws now have this one exception.

**Cost.** Release 0.4.0 has called such a presentation refused. If its sender repeats it under version 5, it is saved.
