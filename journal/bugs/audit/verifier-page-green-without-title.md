# The verifier page was green without good title

The receipt of a bill's issue is valid for ever, and the page gave it the green of good title, also long after the goods were delivered. Every valid receipt that shows no title is now blue.
The test reads the colour that the browser has computed, for every vector and every verdict.

A green verdict also stayed when several files were dropped on a filled slot. A file input that takes one file ignores such a drop, and fires no event. A drop beside the slots had the same effect.
The page now handles every drop itself, and anything but one file on one slot takes the verdict away.

Smaller faults of the same page:

- An MT700 begins with a brace, so it was called a damaged receipt. A file that does not begin as a JSON object now gets no verdict, and is pointed to the document's slot.
- On a phone the verdict lay below nine fields. It now stays at the top of the window.
- A proposal was raw JSON, an entry of enlistments was "unknown", and `Shipper1/…` was refused.
- `follow.ts` took any event that it had no case for as one that only ends an offer. It now has a table, and refuses an event with no row.
