# Following the load

**The problem.** At 25,000 writes a second twelve voters made 490 rounds a second, and each round costs every voter two syncs and a signature. At the top rate, fixed windows stopped the leader with cores idle.
And every write looked for a filed instruction, which is two hashes and a row that is sought in every table.
