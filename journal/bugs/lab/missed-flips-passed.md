# Scenarios of damage passed although they had done no damage

**Found by.** A reading of the fault suite, by a model.

**How it showed.** Once `rot` and `shared-damage` were made to report it, each missed. In 2 of 73 strikes `rot` found no `state/feeds`, which a young ledger lacks.
In 1 of 7 rounds of `shared-damage` all five voters had the entry back, probably from one node's log. So that round had tested no loss.
Those runs shared 10 cores at a load of over 100, and two of them each had writes of 2.0 to 2.2 s at the same moment. We did not trace those.

**Cause.** Both went on in silence if a flip found no file, and neither looked whether the entry stayed lost.

**Fix.** A missed flip is an incident, but for a node with no `state/feeds`, which the report counts as `no-feeds-to-flip`. `shared-damage` looks at every voter's archive before it gives the entry back.
If one has it, the round is played again, and four such rounds are an incident. Every round is judged as before.

**Not chosen.** A clean stop before the flips would empty the logs. But it would also save the states, whose loss the scenario is there to try.

**Cost.** About one run in three takes 20 s longer.
