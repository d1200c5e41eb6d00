# Eleven bugs have their scripts as expected failures, and no fix yet (open)

**Found by** independent tests of 0.4.0, by models. Each script is its tester's own, and `scripts/known-issues NAME` runs it. No fix has been tried.

| bug | cause, as the tester read it |
|---|---|
| `lead4-old-enlistments-halt-ledger` | An enlistment names only the ledger, so one of any earlier start counts. |
| `sdk4-profile-on-share-stalls-writes` | The client stores its session on the link's read loop, so replies cannot share a visit to the disk. |
| `field4-slow-hsm-signs-for-every-node` | The HSM signs a new certificate for each connection, and the client dials every node. |
| `sdk5-hung-governance-hsm-stalls-trade` | Both keys share two places for signers, and two votes hold them. |
| `field4-hsm-needs-four-rw-sessions` | `logIn` always opens four read-write sessions, and gives up if one is refused. |
| `field4-hsm-bit-string-point` | `session.public` knows only an octet string. |
| `trade4-inherited-credit-takes-no-bill` | `lockBill` wants the holder to be the beneficiary by name, and no new bill can get into a leaver's name. |
| `trade4-rotation-drops-limits` | A change of controls empties the limits of every revoked key. |
