# `done` waited for an admin that it did not name

**Found by.** A tester of the core and the operator's tools, a model.

**How it showed.** The disk was back, and the admin that had found it empty was away. Another's `revoke` went on waiting for the contents to return.

**Cause.** Only the finder knows the tag by which the refilled place is told from the store. A thief who knew its name while the wrong place is up could erase
it, and get a false `done`.

**Fix.** The wait names that device, and says that `store restored` also ends it once the disk is back.

**Cost.** None.

**Tests.** The case of this name, which failed before the fix.
