# An admin that slept through its revocation waits for every home

**Found by.** A tester's lead, shown on the real programs by a developer. Both are models. Open.

**How it shows.** One admin revokes as far as `cut off`, and another takes it to `done`. While a home is out, each `sync` of the first then exits 75 and names that store. Its saves arrive.
An admin that did not ask for that revocation is not held up.

**Cause.** It still owes its own pass over every home, which deletes the shares and the grants that only it can name. `owes_work` in upkeep/mod.rs has `sync` wait for that.

**What might fix it.** `sync` could leave that pass for later once the device is locked out. That was not tried. The answer is true as it is, since work is left.

**Tests.** The case of this name, which is expected to fail.
