# Older rules that were restored without their time published ignored files

**Found by.** The tester of the daily client, a model.

**How it showed.** A backup was copied over the folder with `cp -r`. The next sync saw that the folder had been replaced, and
still sent what a later rule kept back.

**Cause.** `check_whole` knows a copy only by the rule file's own times, and not by the folder's age.

**Fix.** The first changed rules that uncover anything after a restore are taken for the backup's, whatever their times, and pause the folder
until they are saved again. A change of rules now gives the folder a new age, so a backup that differs in nothing else shows too.

**Cost.** If the backup had the same rules, the user's first loosening of them within a day has to be saved twice. Rules without their
time that are written beside `run`, well before the marker, still look like an edit.

**Tests.** The case of this name.
