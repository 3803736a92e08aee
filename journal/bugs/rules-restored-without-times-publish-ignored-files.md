# Older rules that were restored without their time published ignored files

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup was copied over the folder with `cp -r`. The next sync saw that the folder had been replaced, and
still sent what a later rule kept back.

**Cause.** `check_whole` knows a copy only by the rule file's own times, and not by the folder's age.

**Fix.** None yet.

**Tests.** The case of this name, which is expected to fail.
