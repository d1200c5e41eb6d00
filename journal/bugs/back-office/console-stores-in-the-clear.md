# The next clerk at a browser could read a stored write

The console stored an unsettled write in the clear, under its token's name. After a sign-out, anybody at that browser could read its document with the browser's own tools.
A token of another name was not shown the write. But one that was made anew under the same name was offered it to send.

Dropping the write at sign-out would lose its reference, and a closed tab never signs out. So it is now encrypted with AES-GCM, under a key that HKDF derives from the token.
A replaced token cannot open it either, so the title stays readable, for a warning that the write may have been saved. Clerks who share a token still share its stored writes.
