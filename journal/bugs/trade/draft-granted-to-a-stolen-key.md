# An offline approval granted a bill to a stolen key

**Found by** a model that worked as a bank, with the commands.

**How it showed.** A bank prepared the approval of a transfer. The recipient then replaced its stolen seed. The draft was submitted later, and the thief read the bill. The manual says that others grant to a new key within 10 s.

**Cause.** A draft's signature covers its grants, and it lasts for 7 days. Nothing compared those grants with the present keys.

**Fix.** The draft's file lists the reading keys to which it grants. `SubmitDraft` reads the present ones, and sends nothing if one differs. If the event is saved already, by this draft or another approval, it fetches the receipt with a write of its own, so that no operator sees the old grant either.

**Not chosen.** The submitter could build the envelope again and compare. But any profile of the member may submit, also one with no seeds. The list is not signed, which costs nothing: whoever can edit the file has the document's key from it anyway.

**Test.** `TestADraftGrantsNothingToAKeyThatHasBeenReplaced`.
