# Sketches: the rules run ahead, and a thin sequencer places them

## The problem

One goroutine judged every write in order, and so capped the whole network.

## What we chose

The rules of trade no longer see a position. They leave a *sketch*: the answer, and the rows' new values with blanks for the position.
Any core makes it. In order, a node only checks that the sketch still holds and fills in the blanks.
