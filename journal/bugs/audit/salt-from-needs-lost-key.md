# `--salt-from` needed the keys whose loss it is for

Found by an independent test of the runbooks, by a model. With only `profile.json` left, `member create --salt-from` exited 2, since it
loaded the whole profile. It now reads only the settings. It also refuses a profile of another name, or one with no secret, either of
which silently gave the member a secret under which its old receipts cannot be made again.

`TestGoverningFromTheCommandLine` takes the secret from a profile with no keys, which failed before.
