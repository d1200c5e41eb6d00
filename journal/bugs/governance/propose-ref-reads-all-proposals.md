# `propose --ref` read every proposal

**Found by** a reading of the governance commands, by a model. It was not timed on real nodes.

**How it showed.** A member that made many large proposals could slow another's `propose --ref`, also the one to vote it out.

**Cause.** To build a repeat as its first copy was built, the command looked for its reference in the list of all proposals.

**Fix.** `Client.ProposalUnder` reads the reference's row and, if it is used, that one entry and its proposal.

**Tests.** `TestNoOtherProposalIsReadForAnUnusedReference`, `TestAProposalIsFoundByItsOwnMembersReference`.

**Cost.** A repeat needs a node that holds the first copy's entry, as its receipt always has.
