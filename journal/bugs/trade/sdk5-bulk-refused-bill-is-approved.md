# A bulk issue called a bill refused while its instruction waited for approval

**Found by** an independent test of the clients, by a model. The checker then approved it.

**Cause.** The client's own objection to an issue, such as a second line with the same number, gave way to an issue that was saved, but not to one that was filed.

**Fix.** Before it refuses, the client looks for the instruction of that very write. If there is one whose version is still free, the answer is "not now", with the instruction and the objection.
A cancelled instruction counts too, since it can be renewed. This is in the SDK, so it holds for single issues and the gateway.

**Test.** `filedRival` in `TestWhatIsToldOfAWriteStands`, which failed before the fix.

**Cost.** Up to three more reads for an issue that the client objects to.
