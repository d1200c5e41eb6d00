# A denial named a position before what it cited

Found in an independent test, by a model.

**How it showed.** A conflict "as of 1855" cited entry 1860.

**Cause.** The client gave every denial the size from before its request, though earlier writes of that request had been saved in between.

**Fix.** A denial's position counts the results before it in the reply.

**Test.** `TestADenialNamesThePositionThatItsWriteMet`.

**Cost.** None. The reply is unchanged.
