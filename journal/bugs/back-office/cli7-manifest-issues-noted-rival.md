# A manifest issued a bill that its plan had refused

**Found by** an independent test of the clients, by a model.

**How it showed.** Two files had one number, and one had a name in Windows-1252. The plan said that neither would be issued, but the manifest issued the other.

**Cause.** The plan gave up on the name before it had set the line's number, so the issue saw no rival.

**Fix.** The line gets its number first. That alone was not enough: with a leading space or a tab in the name, the path still worked, and both lines were issued. Such a line now names no file.

**Test.** `TestAFileWhoseNameNoManifestCanHoldIsStillARival` failed on the old code.

**Cost.** None.
