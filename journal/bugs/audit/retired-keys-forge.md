# The keys of a retired majority forge receipts that verify from the genesis (a limit)

**Known from** the design.

**How it shows.** Three keys of the first set, long retired, sign a continuation in which that set never retired. Its receipts verify.

**Why no fix exists.** A verifier that holds only the genesis and the receipt sees exactly what it would see had that been the true history, and there it must accept.
Only something newer than the retirement tells them apart. An anchor is that, and the test shows that it exposes the forgery.
A live retiree erases its key. A dead one cannot, and nothing proves that no copy was kept.

**What it would take.** Keys that cannot leave secure hardware, or keys that change with time and forget their past. The second still leaves a dead node's last key. Neither was built.

**Test.** `TestKeysOfARetiredSetForgeNoReceipt`, in `receipt`, is expected to fail.

[A second reader](../../checks/limits-of-liars.md) has tried to refute the argument, and says what the defaults do.
