# The gateway's limit on JSON values counted only commas

Found by an independent test of the gateway, by a model: 32 million values in nested arrays were taken, for 7 s of a core. The first
value of an array or object has no comma before it. The gateway now counts each value that follows a comma or an opening bracket.

`TestOnlyJSONOfTooManyValuesIsRefused` has nested arrays and objects, which failed before, and empty ones, which must not count twice.
A document that passed only through the miscount now gets 413.
