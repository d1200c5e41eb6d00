# Beside CCF and Fabric

These columns come from the other systems' source, documentation and papers (CCF 7.0, Fabric 2.5). Neither was run.

| | Tidewater | Microsoft CCF | Hyperledger Fabric with Raft |
|---|---|---|---|
| a reply means | committed, synced on a majority, and proved | executed; the client then polls for commit | ordered; the client then awaits validation |
| a receipt is signed by | a majority of the nodes, each with its own key | a node, under one service key that all enclaves share | no receipt for one transaction; blocks are signed |
| rests on secure hardware for | node identity and a counter; a stand-in today | the secrecy of that key, and the integrity of the code | nothing |
| a leader's unsigned tail | adopted by the next leader | dropped | |
| a change of nodes | any number at once, through both majorities; a joiner counts once caught up | one transaction; a joiner counts at once | one orderer at a time |
| a restarted process | comes back in place | is a new node | comes back in place |
| linearizable reads | at any node | no | no |
| rules | fixed in Go; governance thresholds are data | your application, and a JavaScript constitution | your chaincode, and signature policies |
| private data | none; only commitments go on the ledger | encrypted tables | channels and private collections |

Choose one of the others if you need your own contracts, or data that some operators cannot read.
