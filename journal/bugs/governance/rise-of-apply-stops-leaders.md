# A rise of `apply` stopped each leader

The project had recorded this itself, as a limit. [Two guarded votes](guarded-votes-halt.md) has the cause, the fix, the tests and the cost.
