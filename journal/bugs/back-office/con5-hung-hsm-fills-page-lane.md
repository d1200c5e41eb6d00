# One token's hung HSM took previews and histories from its colleagues

**Found by** an independent test of the fixes to the gateway and the console, by a model.

**How it showed.** A program asked `/v1/steps` 20 times a second with a token whose HSM hung. Half of a colleague's previews and histories got 503.

**Cause.** That handler waited for the token's profile to open while it held one of the 64 places for pages. Writes waited before they took any place.

**Fix.** A route declares that it needs the token's client, and `permitRoute` waits for it before any place is taken.

**Elsewhere.** `/v1/status/about` held a place among all requests in the same way, and has the same fix. An HSM that hangs only after the profile has opened was not tried: a call that needs it then waits in its place.

**Test.** `TestGateway/hung_profile_holds_up_no_other`. It was seen to fail on the old code.

**Cost.** Calls that wait for a profile, for 15 s at most, are bounded only by the limit on connections, as writes already were.
