# One person's hung HSM held up every other token that has a profile

**Found by** an independent test of the gateway, by a model.

**How it showed.** While Bob looked at a bill with his HSM hung, Alice's writes took 8 to 10 s.

**Cause.** `signers.open` held the one lock of all profiles across `client.Open`, which tries the key. A hung disk would have held it for ever.

**Fix.** Each token's profile is opened on a goroutine of its own, and the lock guards only the map. That token's calls share the attempt, and wait for at most 15 s from its start. A stop does not wait for it.

**Elsewhere.** The folder of tokens and the log of writes are [behind doors](sdk4-hung-profile-hangs-gateway-writes.md) already.

**Test.** `TestGateway/hung_profile_holds_up_no_other`, in which a pipe stands in for the device. It was seen to fail on the old code.

**Cost.** None.
