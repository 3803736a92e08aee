# A waiting join kept titles in the clear

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** The paths of `join --only` could be read in the device file after `done`.

**Cause.** They waited there until the folder was attached, as did those of `attach --from`.

**Fix.** They wait in the space's database, which a joiner now makes with its pickup. The device file says "names only" meanwhile.

**Cost.** Repeating a `join` with other paths needs the stores. `recover --only` still has its paths in the device file while it runs.

**Tests.** The case of this name.
