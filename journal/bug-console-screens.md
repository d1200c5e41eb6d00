# The verifier page and the console said things that were not so

Found by an independent test of both in Chromium, by a model, on 0.2.0. Each test named here failed before its fix.

## The verifier page

**A verdict outlived its file.** A bill was changed, saved under the same name and chosen or dropped again, and the page still said
that it matched. Chromium fires no `change` when an input is given the path that it holds. Each slot now keeps the file itself and
empties its input, so every choice is a change. The page also reads one byte of each file twice a second. A browser refuses that once
the file has changed, and the page then withdraws its verdict and names the file. A browser goes by the time of the last change, so an
edit that restores that time is seen only when the file is chosen again.

**A changed salt was blamed on the document.** A commitment cannot tell the two apart. The page now names both, in the command's words.

**A receipt with no salt** made the page ask for the document, and then drop all that the receipt proved. It now says that the salt is
lacking, and keeps what is proved. "Not proved", for want of a consistency proof, is no longer coloured as invalid: the command exits 2.

The tests are in web/verifier/test/page.test.ts. The test of all vectors now expects "What is proved" beside `not-compared` too.
