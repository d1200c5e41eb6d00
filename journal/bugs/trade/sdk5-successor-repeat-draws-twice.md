# After a takeover, the repeat of the leaver's presentation drew on the credit again

**Found by** an independent test of the clients, by a model. The error for a revoked key advises that very repeat.

**Cause.** The rules look a reference up under the member that signs, and the successor had not used it.

**Fix.** Before an event in a leaver's name, the client looks its reference up under every member of that class, since an earlier successor may have used it. If one has saved the same kind of event on the same document in the same name,
the answer is a conflict that names the entry. It cannot give the receipt as this call's, since the two members salt their documents differently.

**Not chosen.** The drawing's number could follow from the leaver's name. The repeat of a presentation that a successor saved with 0.4.0 would then be another write, and be refused. It would also leave notes and certifications out.

**The rule.** That check left out `Write`, `Submit`, clients of 0.4.0, and a successor that has itself left. So the rules now look the reference up under the leaver too, and deny the write if that entry is in
the same document's history. They cannot read the entry, so any kind of event counts. Before version 5 this is the leader's objection, and "not now". From version 5 it is final, and a write in a leaver's name also
takes the leaver's row for its reference, so that the next successor finds it.

**What remains.** Only the client's check finds a certification, which is in no history and changes nothing. The same goes for an earlier successor's write from before version 5, or under a reference that the leaver had used on another document.

**Test.** `successorsRepeat` in `TestWhatIsToldOfAWriteStands`, and `TestASuccessorsRepeatIsNotSavedAgain`. Each failed before its fix.

**Cost.** Two more reads for an event in a leaver's name that gives a reference.
