# A secret from a file of credentials was cut short at `#` or `;`

**Found by** an independent test of 0.4.0 in the field's conditions, by a model.

**How it showed.** The secret `test#only;1234` worked from the environment. From a file, requests were signed with `test`, and the bucket got the blame. A missing file, or names in capitals, gave unsigned requests with no word of the file.

**Cause.** The S3 library reads the file with its parser's defaults, which it does not let a caller change, and its chain of sources drops every error.

**Fix.** We read plain keys with the same parser first. A comment needs a space before it, so a line that ends in one still works. A refusal says what is wrong with a file that was named.
The library's reader stays behind ours, for profiles that run a program or sign on.

**Test.** `TestASecretComesWholeFromItsFile` fails with the library's reader alone.

**Cost.** A comment with no space before it is now part of the value.
