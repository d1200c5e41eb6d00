# A comment after a tab becomes part of a bucket's secret

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A file of credentials had a tab and then `# key` after the secret, or `; old # key`. 0.4.0 read it well. After the upgrade the bucket refused the node's signatures.

**Cause.** [The fix for secrets that hold `#`](field4-credentials-file-cuts-secret.md) used the parser's option `SpaceBeforeInlineComment`. That looks for exactly a space and `#`, and only then for a space and `;`.

**Fix.** We cut a value at the first `#` or `;` that follows a space or a tab, and the parser cuts nothing.

**Test.** `TestASecretComesWholeFromItsFile` has four more lines, which failed before the fix.

**Cost.** None.
