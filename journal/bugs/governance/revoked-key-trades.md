# A governance key that was just revoked could trade

**Found by** an independent test of the rules, by a model.

**How it showed.** A member with 49 listed keys cast the deciding vote on its own rekey, and transferred a bill in the same request. Every node accepted that.

**Cause.** The rekey pushed the signing key off the roster. The look-up's failure was dropped, and the zero key that was left passed for a live writer key.

**Fix.** A key that the roster no longer lists is revoked. The leader holds to that under every version of `apply`, and followers and audits from version 3, so that an old ledger with such an entry still replays.

**Test.** `TestAKeyThatTheRosterForgetsIsRevoked`, under each version. **Cost.** None.
