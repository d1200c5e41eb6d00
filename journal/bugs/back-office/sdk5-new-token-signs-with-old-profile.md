# A new token signed with a removed token's key

**Found by** an independent test of the gateway, by a model.

**How it showed.** Bob's token was removed, and Carol's new profile took the place of his folder. Her approval, which her own key may not make, was saved as his.

**Cause.** The gateway kept each client under its folder's path until it stopped.

**Fix.** A client belongs to one token, and is found by that token's secret. It is closed once the token is removed and its last call has ended, so a removed person's key leaves the process too.

The token's name would not do, since a name can be given again. Comparing the folder at every call would put its disk in the way of each write.

**Test.** `TestGateway/new_token_signs_with_its_own_key`. It was seen to fail on the old code.

**Cost.** Tokens that share a profile no longer share connections or signatures. The file of each such token is read once a second.
