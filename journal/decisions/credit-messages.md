# A credit is held to its MT700

## The problem

A model that worked as a clerk issued a credit from an MT700 with 10% until 2037, and typed 90% until 2041. The ledger saved that, since the file was only hashed.
A clerk also typed the original amount into every drawing, where a slip changes the share.

No voter sees the file, so only a client can compare it. The SDK does, and the commands and the gateway go through it. An approver who gives the file checks it again.

## The format

We took the fields of the MT700, MT701, MT705, MT707, MT710 and MT720, and their patterns, from the generated classes of Prowide Core. SWIFT's page on the MT707 gave
two rules: field 32B is there an *increase*, and a term that is not mentioned stays. Its 2006 manual gave the older fields 31E, 34B and 39B. Tests in public repositories showed
how people keep these messages: with their blocks, as the text alone, indented, with a decimal point, and as a terminal's printout. We had no file from a bank.
The later form of printout, with `F20:`, is written from memory and from one parser's patterns.

## Choices

| question | chosen | not chosen |
|---|---|---|
| What is an MT700? | Its header says so, or it has field 20 with 40A or 31D, and no field of a neighbouring type. | The header alone. Most copies have none, and would be hashed with no word. |
| A field cannot be read | The issue is refused, by the field's name. | Typed values stand. The check would vanish just where the file is odd. |
| `USD537,000` | Refused. SWIFT allows no third decimal in dollars, and its writer may have meant thousands. | 537, which is what the comma means. |
| The expiry | The end of that day in UTC. A typed time may be up to 12 hours later, since a credit expires at a place. | Any time at which that day lasts somewhere. It would take the day before, as clerks type it. |
| No field 39A | 0%. If the goods or conditions have a word such as "about", the clerk must give it. Field 39C lets the clerk give more. | Always 0%, which leaves no way to issue a sound credit. Reading the prose, which would guess. |
| The original amount | `--original-from` reads it from the MT700, whose number must be the credit's. | Putting it on the ledger, where competitors read it. |
| An MT707's new amount | Worked out if no amendment came before. Otherwise the clerk gives it, and the amount less the increase must give exactly the cap in force. | Working back from the cap, which is rounded and holds the tolerance too. Asking for every earlier message. |

We first meant to refuse offline, as for a bill. But 0.5.0 may have saved or filed the very write, and "refused" must never be said of that. Its repeat is also the only way back to a
lost salt. So where the typed terms and the file's differ, the client first looks for the typed write on the ledger. That covers an old call with no `--tolerance` too, which now means the file's.

`samples/credit.txt` was an MT700 that tests issued under any number and expiry. It is now plain prose, and `samples/mt700.txt` is the message.

## What is left

The parties are not compared, since a name is never taken for a member's. Only the issuer can [tie `--original-from` to the issue](../bugs/trade/swift-messages-gave-wrong-shares.md). An approver does not check an amendment's cap.
A scan or a PDF of an MT700 is any other file.

## Each field, and its corner cases

An approver who gives the file checks it again, all but an amendment's cap.

| term | field | |
|---|---|---|
| number | 20 | An MT707 may have it in 21 or 23. |
| expiry | 31D, or the older 31E | That day's end in UTC. You may give a time that day, or up to 12 hours later. |
| tolerance | 39A, upward | Without it, 0. You must give it if goods, conditions or narrative then say, for example, "about" or "tolerance". With 39C, you may give more. |
| amount | 32B | `--original-from` reads it from the issue's MT700, and refuses another currency. The issuer must give the same bytes. Others cannot test that, and need `--original` once an amendment is proposed. |
| new amount | 32B adds, 33B takes off, the older 34B states | After an earlier amendment, give `--amount`, and the tolerance unless 39A has it. They must fit the cap in force. `--percent` is refused. |
| amendment | 26E | An MT707 applies once. A changed copy is known only if the ledger has had that many amendments. |

An MT707 changes only what it names. An amending MT700 restates every term. Parties are never read.

A message is blocks, bare fields or a printout, up to 1 MiB. It is refused if cut off, beside another credit's, or unclear, like `USD537,000` or a term in the middle of a line. Bare fields do not show a cut between two of them.
