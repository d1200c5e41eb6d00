# One package for locks and replacements, on disks that are not ours

**The problem.** Profiles, new folders, exports and data folders each had their own file lock, and each treated a file system without locks in its own way.
Three functions wrote a draft and gave it its name. Two bugs came from the same assumption in all of them, that a file is on a local POSIX disk and belongs to the
caller. On a share with no `chmod`, or no sync of folders, a bill was saved and no repeat could write its receipt. And one `sudo tidewater list` left a
`session/` folder that kept the gateway from starting.

**What was done.** `internal/files` has `Lock`, `LockDir` and `LockName`, and one function that publishes a draft. The node's stores keep `disk.ReplaceFile`. It must run on the file
system that the tests can crash, which is Pebble's, and the SDK must not depend on Pebble. An interface over both would have been longer than the twelve lines that it saved.

| question | options | choice |
|---|---|---|
| `chmod` fails | refuse the folder; ignore the error | The draft is created with its mode, so it is never wider than wanted. `chmod` only undoes the umask, and its error is ignored. |
| a folder's sync gives `EINVAL` | refuse the folder; ignore the error | It is ignored. The file itself is synced, and such a share leaves names to its server. The node's stores still treat it as fatal. |
| a name with a colon | try each name before its write; escape it | Bulk receipts escape it everywhere. A name that depended on the volume could not be found by a script. |
| root in another user's profile | refuse; become that user; hand the files over | Refusing breaks `sudo tidewater status`. Becoming the user makes outputs in root's own folders fail. So what root makes goes to the folder's owner, unless anybody may write in that folder. |

**What it leaves.** The shares were FUSE mocks, with one quirk each. A node's data folder is not handed over, so `node run` and `node fill` still need the node's user.
