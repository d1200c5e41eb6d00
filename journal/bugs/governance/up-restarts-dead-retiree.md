# `up` started a node that was retired while it was down

Found by an independent test of the runbooks, by a model. The retiree raced its replacement for the port. A local network asked only the
node's own folder whether it had retired, and a node that was down never learned of the vote.

It now leaves out a node that any node's verified directory shows as retired, both when it starts nodes and when it gives seeds.
`TestUpLeavesOffANodeThatWasRetiredWhileDown` failed before.

**Cost.** Such a retiree keeps its signing key until someone runs it by hand or removes its folder.
