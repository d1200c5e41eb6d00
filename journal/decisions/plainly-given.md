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
