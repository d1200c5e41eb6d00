# Members that left together could halt the ledger

The project had recorded this itself, as a limit. [Two guarded votes](bug-rules-guarded-votes-halt.md) has the cause, the fix, the tests and the cost.
