# An approver could not see that a note was a grant

Under dual control the instruction of a grant read as a plain note. Its approver gave the document's key to another member, for good, without being told. This was not released.

`Client.Instruction` and `Client.Instructions` now name that member, in `grants_to` and in the description. The console's sealed trade approves each grant only by those words.
