# A credit was saved on terms that its MT700 contradicts

**Found by.** A model that used the commands as a clerk would.

**How it showed.** An MT700 with 10% until 2037 was issued with 90% until 2041.

**Cause.** The file was only hashed.

**Fix.** The client [reads the terms from the message](../../decisions/credit-messages.md), and refuses others by the field's name.

**Test.** `TestACreditCannotContradictItsMessages`, `TestGateway/SWIFT_messages`, `FuzzCreditMessage`, and the find's script.

**Cost.** A message that cannot be read plainly is refused.
