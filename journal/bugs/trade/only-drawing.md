# A refusal turned into a wrong call

Suspected by a model that read the code, and first shown by the test below.

**How it showed.** `Honour` with a reference and no drawing was refused while the credit had one drawing. Once it had two, the same call was
a wrong call. It was never saved.

**Cause.** A refusal leaves no trace, so the repeat cannot tell which drawing the first call had meant.

**Fix.** Such a call is a wrong call from the start, with the rule's reason. With its drawing named, as in `ActionError.Again`, it is
refused, and that stands.

**Test.** `TestACallThatNamesNoDrawingKeepsItsAnswerAsDrawingsAreAdded`.

**Cost.** A command with `--ref` and no `--drawing` exits 2 where it exited 1. The gateway always names the drawing.
