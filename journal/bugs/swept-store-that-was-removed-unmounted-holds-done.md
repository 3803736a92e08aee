# A store that was removed while unmounted holds `done`

**Found by.** A tester, a model, as a lead.

**How it showed.** A store was removed while it showed an empty mount point. Its disk came back and was swept, yet every later `done` waited for its contents.

**Cause.** Only a store in use was reviewed, so nothing ended the suspicion of a removed one.

**Fix.** An admin reviews a removed store for as long as it suspects it. Contents that are back get a keepsake before the sweep deletes their markers.

**Test.** The case of this name, which failed before the fix.
