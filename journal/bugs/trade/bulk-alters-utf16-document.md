# A bulk issue committed to other text than its UTF-16 file held

**Found by.** A reading of the code, and then an independent test of the clients, both by models.

**How it showed.** A line with a lone surrogate was issued with U+FFFD in its place, so the file failed against its own receipt.

**Cause.** `openLines` decoded the file before `document.ParseJSON` could check it.

**Fix.** In a UTF-16 file, a line that decodes to U+FFFD is refused, with the advice to save it as UTF-8.

**Test.** `TestALoneSurrogateInUTF16LinesIsRefused`, and the find's script.

**Cost.** A true U+FFFD in UTF-16 lines is refused as well.
