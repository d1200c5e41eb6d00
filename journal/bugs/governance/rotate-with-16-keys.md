# A member with 16 keys could rotate none

**Found by** a model's reading of the code, and shown on real processes.

**How it showed.** `RotateWriterKey` said "not now" (`key-count`) at every try.

**Cause.** It adds before it revokes.

**Fix.** On that answer it revokes first. A rotation always connects under the governance key: the first attempt did not, and lost its connections with the old key.

**Test.** `TestAMemberWithAllTheKeysThatItMayHaveCanRotateOne`.

**Cost.** Such a profile cannot write between the two steps. Running the command again finishes them.
