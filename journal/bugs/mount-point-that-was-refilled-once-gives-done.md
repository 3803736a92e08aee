# A mount point that was refilled once gave `done`

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** A disk failed to mount for the second time. The folder beneath had a marker from the first, and another admin said `done`.

**Cause.** Only the admin that had put the tag knew its name.

**Fix.** Once the store's own contents are back, that admin names the tag in a remark, and every look asks for it. The name is the hash of the tag's bytes, so a
thief who reads the remark cannot put it on the right disk. `store restored` ends the remark.

**Cost.** One more get at each look, for each such place.

**Tests.** The case of this name, which failed before the fix.
