# unshare-never-ends-on-full-homes

**Found by.** A lead of a tester's, a model, which a developer, a model too, turned into a case.

**How it showed.** With all three stores full, `unshare` exited 75 and the link went on opening.

**Cause.** Nothing was deleted until the request was in the log, which had no room for it. With a save queued, the command did not even get past its first reading.

**Fix.** If the stores are too full for the request, its device deletes the links' copies at once, which also makes room. `unshare` does that before
any other duty can fail, and reads the news without publishing what is queued.

**Cost.** Until the request is saved the link stays pending, and another keeper that renews it can make it open again.

**Tests.** The case of this name, which failed before the fix.
