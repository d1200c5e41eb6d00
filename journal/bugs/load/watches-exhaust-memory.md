# Open watches had no bound across connections

**Found by** an independent review of the code, by a model, and shown on real nodes.

**How it showed.** 450 connections with 4,095 waiting Watch calls each took a node past 2 GiB.

**Cause.** A watch counted only against its own connection.

**Fix.** A connection's first waiting watch counts against no limit, and any more count as open reads. One function admits both. The same load on 700 connections now takes 269 MiB.
This also settles a lead: a connection with 4,096 reads open had its watch told "busy", and the SDK then closed the link. A node of 0.2.0 still says so.

**Test.** `TestWhatCallsMayCostANode`, "watches count as reads" and "a connection that is full of reads keeps its watch".

**Cost.** None for a client that keeps one watch.
