# A `credential_process` of one word, or with a quoted one, gave no keys

**Found by.** A model that audited a mock bucket.

**How it showed.** Requests went out unsigned, and the error blamed the file for lacking plain keys.

**Cause.** minio-go refuses a command of one word, splits at every space, and drops the error.

**Fix.** We run the command ourselves, from either of AWS's files, and let quotation marks hold a word together. No shell is used, since an image may have none.
A failure is the call's error, and names the program. Keys with no expiry are kept until the bucket refuses them.

**Test.** `TestACredentialProcessIsRunAsAWSDescribes`, and the find's script.

**Cost.** A process that fails no longer falls through to the machine's role.
