# An issuer that had just sealed waited for its whole feed

**Found by** [an upgrade of 0.5.0 under load](../../checks/release-0.6.0.md), by a model.

**How it showed.** After `member seal`, a carrier with 148,000 clear bills got "not now" (`book`) for an issue after 10 s. With fewer bills one issue took 3.5 s.

**Cause.** A sealed issue must not reuse a clear number, and only the profile's book could tell. It first had to read the member's feed up to the number key.

**Fix.** Under an issuer's first number key, every earlier document is clear. So while the book is behind, the client asks the member's own node for that number, as a holder already did. No other node learns the number.

**What stays.** The book still decides for a member with no node that answers, under a second number key, and in the search for twins that comes before a read by number, a pledge or a payment. So [the upgrade](../../../docs/upgrading.md) still fills the books first.

**Test.** `TestAnIssuerThatHasJustSealedNeedsNoBook`.
