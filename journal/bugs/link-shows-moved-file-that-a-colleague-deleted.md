# A link showed a moved file that a colleague had deleted

**Found by.** The tester of the daily client, a model.

**How it showed.** A synced private file was moved over a shared one and saved by an editor, while a colleague deleted it.
The link gave the private text.

**Cause.** The missing file agrees with the space, so it does not count as vanished, and `departed` takes only deletions by
this device.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
