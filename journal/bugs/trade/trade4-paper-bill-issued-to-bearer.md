# A paper bill was issued as an electronic one

**Found by** an independent test of trade, by a model.

**Symptom.** A DCSA document with `"isElectronic": false` and three paper originals became a live bill, so its cargo had two titles.

**Cause.** The schema demanded the field, and nothing read its value.

**Fix.** `readTerms` makes a document unfit if the field says anything but `true`. That holds whatever the flags, and also in an issuance request, a TradeTrust wrapper or JSON with only some of DCSA's fields.
A bill that an earlier release issued from such a file still gives its receipt to a repeat, as with any unfit file.

**Elsewhere.** We went through the schema's other fields. The counts of originals are no sign of paper, since an electronic bill may have one original. A scan cannot be read, and is issued on its carrier's word.

**Tests.** `TestTermsAreReadWithOrWithoutANumber` and `TestTermsOfAnIssue`, both seen to fail on 0.4.0.

**Cost.** A carrier that replaces a paper bill must first set the field.
