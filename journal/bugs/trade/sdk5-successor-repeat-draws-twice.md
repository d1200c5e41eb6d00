# After a takeover, the repeat of the leaver's presentation drew on the credit again

**Found by** an independent test of the clients, by a model. The error for a revoked key advises that very repeat.

**Cause.** The rules look a reference up under the member that signs, and the successor had not used it.

**Fix.** Before an event in a leaver's name, the client looks its reference up under every member of that class, since an earlier successor may have used it. If one has saved the same kind of event on the same document in the same name,
the answer is a conflict that names the entry. It cannot give the receipt as this call's, since the two members salt their documents differently.

**Not chosen.** The drawing's number could follow from the leaver's name. The repeat of a presentation that a successor saved with 0.4.0 would then be another write, and be refused. It would also leave notes and certifications out.

**What remains.** This is the client's check, and no rule. `Write`, `Submit` and clients of 0.4.0 lack it, and so does a successor that has itself left, which may read only its own references.

**Test.** `successorsRepeat` in `TestWhatIsToldOfAWriteStands`, which failed before the fix.

**Cost.** Two more reads for an event in a leaver's name that gives a reference.
