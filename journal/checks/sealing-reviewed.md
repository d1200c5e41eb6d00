# The construction of sealing, reviewed

I am a language model, and wrote none of this code. This is a short review of 45561014, and no outside audit. I read `sealing`, its rules in `trade` and `governance`, and [the formats](../../docs/sealing-formats.md). The client was unfinished, so I ran none of it, and no cluster.

**In sum.** I found no fault in the primitives, and no byte format needs to change. The faults are in which seed is used, and in what voters no longer compare. Findings 3 and 4 ask for stricter rules, which must come before version 6 is frozen.

## What I found

[A patch](sealing-reviewed.patch) has a test for each. All six failed at d4cd6498. The author has them, and this page does not track the fixes, which I have not tried.

| | what happens | what would mend it |
|---|---|---|
| 1, high | A profile with a new seed takes in an old backup. The old seed becomes its newest, and whoever stole that opens new bills. | Seal under the seed of the published reading key. Never let an import choose the newest. |
| 2, high | In `replace`, a carrier restates a payee as a valid token of another customer. An honest bank reads the new bill in full, and pays the same seller again. | The paying client compares with the earlier credit's beneficiary. If it cannot read that, an inherited payment to the same member counts as unreadable. |
| 3, medium | An honour records another payee than the customer that holds the bill. An honest bank then pays that customer again. | If the holder names a customer, voters require it as the payee. Both are under the bill's key. A bill in a bank's own name stays uncovered. |
| 4, medium | `replace` joins two customers' clear bills into a sealed one for a third customer of that member. | Voters compare the clear old bills with each other. Only the holder's client can check the rest. |
| 5, medium | A clear customer of 37 to 64 bytes has no token. So its credit cannot pay for a sealed bill, and its bill cannot be replaced once the carrier seals. | Say so before a number key is published, and refuse early. |
| 6, low | A clear credit that pays for a sealed bill tells everyone that bill's customer, since the payee's token equals the holder's. | State it among the leaks. |

Findings 2 to 4 need a member that lies or has a faulty program. With clear documents, voters refuse all three. A lying carrier could always issue a second number for one cargo, but its receipt would not call that a replacement.

## The three departures from the design

- **Restated payees, and only the holder's member.** Some restatement is needed, since each bill has its own key. But nobody checks it: findings 2 and 4.
- **Envelopes only on writes that name a sealed id.** Sound. Clear writes keep one spelling.
- **Grants name no reader.** Sound. The label picks the right key, and a reader tries at most 8 grants for each seed.

## What held

| question | answer | how I know |
|---|---|---|
| Domains | Each derivation has its own word, in a frame with lengths. A customer does not open as a reference. | read, tested |
| Key commitment | A second key would have to decrypt the same label to a valid proof of the same id. | argued |
| Nonces | The counter is a 96-bit tag of the text, under a key for one document. Only equality, and length in steps of 18, show. | argued |
| The grant's pad | It depends on both reading keys in order, the id and the label's tag. A new key for an id has a new tag. | read |
| Points | The VRF refuses keys of small order, and points and scalars that are not canonical. It clears the cofactor. Four X25519 keys of small order got no grant. | read, X25519 tested |
| Malleability | No label, number key or token opened with any one bit changed. | tested |
| Panics | 240,000 damaged sealed writes caused none, and each that parsed had one spelling. | tested |
| Rows | A bill has at most 64 payees. Published keys add under 3 KB for each member to the roster. | read |
| Versions 1 to 5 | The frozen test passes, and the commit leaves it alone. They saved none of their 200,000 damaged writes. | tested |
| One number, two bills | Not under one number key. Two numbers with one id cost the issuer 2^50 tries, and only one can be issued. | argued |

A twin remains possible against an older clear bill, and across a change of number key, as the design says. Any vote for new keys allows one such change, at any later time. I only read the rules for successors, and the parcels.
