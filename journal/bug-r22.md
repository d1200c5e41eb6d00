# A rise of `apply` stopped each leader

The project had recorded this itself, as a limit. [Two guarded votes](bug-rules-guarded-votes-halt.md) has the cause, the fix, the tests and the cost.
