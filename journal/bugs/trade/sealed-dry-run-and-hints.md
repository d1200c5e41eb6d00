# A dry run passed what could not be sealed, and two hints misled

**Found by** models that used the commands.

| how it showed | fix | test |
|---|---|---|
| `bill issue --dry-run` passed a customer of over 36 bytes, which the issue then refused. | The dry run reads from the profile's genesis and seeds whether its bills are sealed, and applies the limit. It still asks no node and loads no key. With no profile it cannot tell. | `TestADryRunKnowsTheLimitsOfSealedBills` |
| A member that had been granted a bill was told that only parties can look it up. | The answer says to name it by its sealed id first. | `TestARivalFindsNoPlantedTextAfterAnyEvent` |
| On a lapsed offer, `take`, `paid` and `unwind` only said how to repeat them, where the manual says not to wait. A `take` that would leave the title behind suggested `--possession-only`, and did not mention the lapse. | All of them get `offer-lapsed`, with one hint. | `TestOffersAndPaper` |
