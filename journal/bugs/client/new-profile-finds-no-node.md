# A new profile could reach no node once the founding nodes had moved

Found by an independent test of the runbooks, by a model. `member key add` exited 0, and the profile that it made exited 3 at the addresses
of the genesis. It was given the settings and the genesis, but not the directory that its parent had verified.

`AddProfile` now stores the client's newest directory in the new profile, before that counts as made. `member create --salt-from` copies
the old profile's too. Each is verified from the genesis at every start. `TestANewProfileKnowsWhereTheNodesAreNow` failed before. It costs nothing.
