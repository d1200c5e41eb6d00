# Sealing on the verifier page, in the console and in the gateway

The page could not read a sealed id, so it refused every sealed dossier, and also that of a clear bill which had been presented under a sealed credit. The console showed nothing for the verdict `unreadable`, and told a clerk that every member could read a sealed write.

## The page

| choice | taken | rejected, and why |
|---|---|---|
| the proof of a number | About 15 lines of RFC 9381's verification, on the curve and the hash to the curve of `@noble/curves`, which the page had already. It passes the RFC's three examples, and refuses each with one bit changed in any of its 80 bytes. | A package for the VRF was not sought: it would bring a second curve for an auditor to read. Go compiled to WebAssembly would end the second verifier's independence. |
| AES-CTR and HMAC | `@noble/ciphers` and `@noble/hashes`. | WebCrypto is asynchronous, so `verifyDossier` would have broken its callers. |
| where tokens are opened | In the payload's reader, which gives a text or a stand-in. No later code can show a token, which its sender could make look like a customer. | Go follows a history on tokens and opens them afterwards. Here parties are inside sentences by then. |

So the page compares opened texts where Go compares tokens. Each text has only one token, so these agree. Two stand-ins could collide in 80 bits, but a party with a stand-in is `unreadable`, and good title takes its parties from the certification.

`unreadable` is amber, and not violet: it can come before `not-live`, so the bill may not be live. Both verifiers and the page agree on 25 whole and tampered dossiers from a running network.

## The console and the gateway

- **A grant is a note, and its instruction said only that.** A checker would have given a key away for good without knowing. The approver's client now tries each member's name on the commitment, and says to whom it grants. This was found in writing the trade under dual control. A separate op would let controls tell grants from notes, but needs a new rule.
- A page that is opened by a sealed id asks for the number too, since only that shows a twin. Its writes keep to the sealed id.
- The console has no "even if unreadable". That choice is rare and can cost the cargo, so it stays with the commands and the API.
- Anybody can make a parcel, so the gateway holds what is inside to its limit on JSON values before it verifies that. A read token opens none, since it gets no salt either.
