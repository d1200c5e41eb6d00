# `--out /dev/stdout` replaced the file that the output was appended to

**Found by.** An independent test of the commands, by a model.

**How it showed.** `record get KEY --out /dev/stdout >>log` left only the value in the log.

**Cause.** `files.Replace` follows links, and `/dev/stdout` is a link to the file that the shell has opened.

**Fix.** `files.CheckReplaceable` refuses a path that leads through a table of open files, as it already refused a pipe. That covers every
output flag, and `/dev/fd/N`.

**Test.** `TestAnOutputThatIsAppendedToKeepsWhatItHeld`.

**Cost.** `--out /dev/stdout >file` is a wrong call too. Without `--out` the command prints the exact bytes.

**Options and wrong turns.** Comparing the file with standard output misses other descriptors. Comparing it with all open files would refuse
a file that the process is merely reading.
