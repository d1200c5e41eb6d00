# A confirmer accepted, without a version, an amendment that had replaced the one it read

**Found by.** An independent test of [the earlier fix](default-consents-to-replaced-terms.md), by a model.

**How it showed.** A bank confirmed while an extension was pending. The beneficiary rejected that, and the issuer proposed a cap of 500%. The bank's `credit accept` was saved.

**Cause.** The client read back only to the bank's own last change, though a confirmation answers no amendment.

**Fix.** It reads on past a confirmation, as past an advice.

**Test.** Credit E in `TestNoDefaultConsentsToTermsThatHaveReplacedOthers`. The find's script failed on the old code, and now holds with its control.

**Cost.** A bank that has confirmed an amended credit needs `--version` for its first acceptance.
