# Certifying bills of carriers that do not exist grew every node's memory for good

**Found by** an independent test of the rules, by a model.

**How it showed.** After 1.6 million such writes a restarted node had a live heap of 115 MiB, not 13.

**Cause.** The feeds' index kept a list for every name that an entry mentions.

**Fix.** All names that are no member's share one list. A segment that has it lists every member too, so a member with no list there was admitted later, and reads the strangers' entries. Index files of earlier releases are made anew.
The rule is as it was: a claim about a carrier that is no member can be true.

**Tests.** `TestNamesThatAreNoMembersTakeNoMemory`, `TestAMemberGetsTheEntriesFromBeforeItsAdmission`. The case now ends with 13 MiB.

**Cost.** A later member's feed reads the entries that named any stranger before its admission.
