# A bill is made only from what its carrier plainly gave

## The problem

A bill cannot be taken back, and whoever holds one to bearer can claim the cargo. In 0.3.0 bearer was the default. Lists of field names said when
to doubt it, and lists of file endings said which files of a folder were no bills. Dozens of fixes lengthened those lists, and the next test still issued
a booking, a refused issuance and half of an upload. Each list named what is harmful, so whatever it missed became a bill.

The lists are now turned around. They name what is known to be harmless, and whatever they miss costs the caller a flag.

## What a transport document is

The source was DCSA's OpenAPI repository at commit 1478519e. `TransportDocument` requires the same 19 fields in eBL 3.0.0 to 3.0.4, in the issuance
API and in PINT. The betas differ, and count as other files if their fields have other types.

| option | outcome |
|---|---|
| Refuse the fields of other messages, and keep bearer as the default | Not tried. It is one more list of the harmful. |
| Validate against DCSA's whole schema | Not tried. It needs a copy of the schema, and would refuse a true bill for a slip in a field that has no part in the title. |
| Require the 19 fields, with their JSON types | Chosen. No other message has them all. |

Recognition alone leaves one hole: a caller who gives `--number` and `--blank` can issue any file, and so a booking. A table of 15 fields
that only other messages have closes it. The defaults do not rest on that table.

**The check.** It took every example in the final eBL 3, issuance, surrender, endorsement and Booking 2 specifications, and in the beta of Arrival Notice: 173 distinct ones.
It also built a least and a full instance of each message from the examples of its fields: 97 more. Each went through `--dry-run` with no flag, with
`--blank`, with `--consignee`, with each of those and `--number`, and as a line of JSON with `--blank`. None is committed.

| published examples | 0.3.0, no flag | now, no flag | now, with some flags |
|---|---|---|---|
| 10 transport documents and issuance requests | 10 issued | 10 issued | 10 issued |
| 162 other messages, of which 96 are errors | 6 issued | 0 | 0 |
| 1 of Arrival Notice, which holds only a `transportDocumentReference` | issued | refused | issued with `--number` and a title, or as a line with a title |

Two built instances also hold nothing but a reference, and likewise pass with a number and a title. Nothing tells them from the shortest line that 0.3.0's manual shows.
The check also showed that one of our own tests had been issuing DCSA's example of an endorsement chain as a bill.

## What is not read

DCSA says that a to-order document with no endorsee is blank. But 3.0.4 added `displayedToOrderText`, whose example is "TO ORDER OF SHIPPER", and which
stands in for the endorsee. 0.3.0 sent such a bill to bearer. The next such field cannot be known, so any field outside the schema is a doubt, at the top and among
the parties. Free text is searched for the few words in which titles are given. That search is a list of the harmful again, so it is only the second line, and the manual says what it misses.

Standard terms mention "the consignee" on nearly every bill. They count if the bill would go to bearer, and not if the document names its party.

**A wrong guess.** The first reader put an object's members in a map. A body of 3 MB with 300,000 keys then took 154 MB, and a test of the gateway caught it. The reader now
keeps the names that it knows and one other, which is enough for a doubt.

**The upgrade step is itself a danger.** It says "add `--blank`", and in 0.3.0 that flag overruled every party of a bulk issue. A voyage with some straight
bills would have gone wholly to bearer. So `--blank` for many documents no longer reaches one that is straight or names a party.

**Numbers.** Only a whole transport document gives its number to a folder, to `--file`, the SDK or the gateway. A line of JSON may still give it by
`transportDocumentReference` alone, since somebody wrote that line to be a bill, and such files must keep working.

## The search for 0.2.0's bearer issues

An issue that lacked its title used to be tried as a blank one, in case an earlier release had saved it. That made a refused issue turn into a saved one. It is now refused before any
node is asked. The search stays for an issue that names its terms, and whose file is now objected to.

## The manifest

| choice | why |
|---|---|
| CSV, not JSON Lines | The people who check a voyage do it in a spreadsheet. Programs read either. |
| A pattern that spells out an ending | It replaces three regular expressions of litter, uploads and by-products. |
| A name is a number only if it is letters, digits, `-` and `_` | It replaces the list of what programs call a copy. `A1_copy.pdf` passes, and is caught only if its content is the same, or by whoever reads the manifest. |
| Lines at fault are written, with a note | If they were left out, the rival of a broken file would be issued. The issue judges every line again, and never reads the note. |
| Both of two rivals are refused, in every source | "The first wins" let the order of names decide. The price is that the whole source is read before anything is sent. |
| An apostrophe before `00123`, `MAR-1` and `=1+1` | `="00123"` is itself a formula, and is gone after one save. No real spreadsheet was at hand to try it. |

Of 45 ways to save one manifest, 25 gave the same bills at first. Two more should have: a column of the user's own, and a file name in decomposed Unicode. They now do. Of the rest, 16 are
refused with their cause, and 2 put markup into a number, which makes another valid number.

**Files that are changing.** A file's age tells nothing: a file server has its own clock, and copying sets the time. So each file is looked at again a second after it was read, and
all files share that second. A manifest's checksum does the same job over a longer time. Requiring a PDF's end mark would catch a stalled upload too, but only for one
format, and was not tried. `bill issue --file` does not watch its file, since that would add a second to every issue.

## Time

100,000 bills, on a fresh network of three nodes for each run, with nodes and command on the same three cores of a busy machine. No receipts were kept. The runs of
0.3.0's command and of this one alternated. PDFs had 4 KB, and transport documents 2 KB.

| source | 0.3.0, seconds | now, seconds | ratio of medians |
|---|---|---|---|
| PDFs numbered by name; now a plan and its issue | 11.6, 10.9, 9.6 | 8.2, 7.4, 8.4 | 0.75 |
| transport documents; now a plan and its issue | 11.2, 11.5, 15.9 | 13.1, 15.9, 16.2 | 1.38 |
| the same folder, with no manifest | 13.4, 13.9, 13.3 | 8.9, 8.7, 9.8 | 0.66 |
| JSON Lines | 11.1, 9.9, 11.1 | 6.6, 6.1, 7.0 | 0.59 |

Reading everything first was expected to cost time, and it saved some. The likely cause is that writes which are all ready share fewer signatures. That was not traced.

## The whole rule for one file

| the file | its number | its title |
|---|---|---|
| a DCSA transport document that says which member its consignee (if straight) or its endorsee (if to order) is | its own | that member. A flag that names another is refused. `--blank` overrules it. |
| one that names such a party but no member, names both kinds of party, or names nobody | its own | needs a flag |
| one that may say more about its title than is read, as below | its own | needs a flag |
| any other file, such as a PDF, a TradeTrust document, or JSON with only some of DCSA's fields | needs `--number` | needs a flag |
| another of DCSA's messages, such as a booking | refused | refused |

A sea waybill (`SWB`) is straight, and cannot be blank. It is refused if `isToOrder` is true. A document whose status is `VOIDED`, or one of surrender, is refused.
So is one whose `isElectronic` is false, since its paper originals are the title to the goods.

`bill issue --file` watches a file that is not JSON for a second, and exits 3 if it is still changing. In Go, `bulk.ReadWhole` does that.

A `holder`, `consignee` or `endorsee` that stands beside `transportDocumentReference`, such as `"holder": "bank2"`, says so too.

The title is read from `isToOrder`, `consignee` and `endorsee`. A transport document needs a flag if it also has any of these, and the error names the field:

- `displayedToOrderText` or `onBehalfOfConsignee`, or an `other` party whose function is not `SCO`, `DDR` or `COW`;
- a field that DCSA's schema does not have, at its top or in `documentParties`, a type other than `BOL` and `SWB`, or a status other than `DRAFT`, `APPROVED` and `ISSUED`;
- a word such as "consignee", "consigned", "endorsed", "order", "bearer" or "negotiable" in any name or text, at any depth. "Purchase order" and
  "good order" do not count. Nor does `termsAndConditions`.

Other JSON gives no title, but it can refuse the terms that you give. A `transportDocumentReference` at any depth must be the given number. An `isToOrder` beside one at the top
gives the kind. A coded party or a status counts as above, at the top and in `document`, `data` or `credentialSubject`. There `documentParties` may also be a list,
with the `partyFunction` `CN` or `END`.

DCSA's bookings, shipping instructions, issuance responses, amendments, surrender messages, endorsement chains, arrival notices, notifications and errors are known by a field of
their own, such as `bookingStatus`, and are refused whatever the flags. A message that has no such field is "any other file".

A bill that is saved gives its receipt to a repeat that names its terms, even if its file would now be refused. An issue that lacks its number or its title is always refused.

A request has only DCSA's fields and terms such as `holder`. The receipt verifies with the document and with the request, but only the document itself can give good title: any file around it is `wrapped`.
A plain issue ends no bill. So it refuses a request whose `transportDocumentReplacements` names any other bill than its own: use `bill replace`. If the old bills were never on this ledger, issue the `document` alone.
A whole transport document among other fields is not issued, and `verify` exits 3 for it. Other JSON whose `document` is only a part of a transport document is issued whole. Some old receipts cover the whole request.

## The whole rule for many files

Without `--number-from-name`, the plan lists the folder's DCSA transport documents, with the terms that they state. With it, the plan lists the files that match the pattern, in
any case, and numbers `A1.pdf` as `A1`. The pattern must spell out an ending, so that `A1.md5` and `A1.pdf.part` stay out. A name gives a number only if it holds nothing but letters,
digits, `-` and `_`, so `A1 (1).pdf` gets none. Type such a number in, or delete the line. Lines with one checksum and different numbers are all refused.

`bill plan` exits 1 if any line has a note, and writes the manifest all the same. It never writes over a file.

The columns may come in any order, below a title of up to 19 lines, and be separated by commas, semicolons or tabs. Only `file` and `checksum` must be there. A column of your own is
refused as a misspelling, unless `holder`, `consignee`, `endorsee` and `blank` are all there.
Save the file as UTF-8 or UTF-16. A cell that a spreadsheet would take for a formula, a number or a date, such as `'00123`, begins with an apostrophe, which is no part of its text.
Type one yourself before such a number, since only the file's name can show that a spreadsheet has dropped its zeros. A manifest has at most 1,000,000 bills and 256 MiB.

A manifest is refused whole if a bill's line stands above the header, as it may after sorting, or if a quotation mark, such as a ditto mark, joins several cells or lines into one. A last line that stops in one of the bill's terms, with no line end, is refused too, since it may have been cut short.

A folder of DCSA transport documents needs no manifest. Other JSON in it is refused. Hidden files, and those that are not JSON, are listed as skipped. Folders inside are not read.

A line's number is its `number`, or else its document's `transportDocumentReference`, or else, with `--number-from-name`, its file's name. Paths
are relative to the JSON Lines file. In the third form the whole line is the document, `holder` included, so it is refused if it also has a `file`
or a `document`. A line has 64 MiB at most. After 1,000 lines in a row that cannot be read, or lack a number, a holder or a title, the rest are not read.

The repeat that an unfinished run prints takes only the bills that it read. To add mended documents, run your own command again.
That is always safe, from any of the member's profiles. Bills that were saved give their first receipts, even if they would now be
refused as a copy, or since another document has their number. `--dry-run` cannot tell that, and lists those as refused.
One that has been voided says "void since". A bulk issue never takes a void bill's number by itself: for that, give the line the
`version` that `bill show` prints.
