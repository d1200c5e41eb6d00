# Writes ended as "not now" in a long outage

Seen in a fault run in three regions ([check-after-speed](../../checks/check-after-speed.md)), and left unexplained.

**How it showed.** At 25,000 writes a second, 494,000 ended as "not now" in an outage of 64 s, though their clients would wait 90 s.

**Cause.** Their clients were full. `tidewater-faults run DIR --scenario long-outage --rate 25000 --outage 60s --voters 3 --duration 1s --seed 410010`
gave 375,294 such answers, and 375,284 of them were "this client has too many writes waiting". A client holds 128 MiB, which is about 220,000 small
writes. In an outage the suite has no idle bill to transfer, so most of its writes are issues, and those go through one client of each shipper.

**Not changed.** The answer is true, comes within about 2 s, and is the limit that docs/sdk.md states. Any bound on a client's memory has an outage
that passes it. So `long-outage` does not save all that piles up at the peak rate, and its checker does not count these writes against it.

That run also broke `two-seconds`: new writes waited up to 9.3 s. It shared its cores with other work, at a load average of 67, and was not repeated
on a quiet machine.

**Since then** `Write` is taken however full the client is. `Submit` does not block, so it keeps the limit: see [full-client](full-client.md).
