# A vote past the guard halted the ledger

The project had recorded this itself, as a limit. [Two guarded votes](guarded-votes-halt.md) has the cause, the fix, the tests and the cost.
