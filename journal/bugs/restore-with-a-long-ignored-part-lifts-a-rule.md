# A restore with a long ignored part lifts a rule

**Found by.** A model that tested the fix for [lifting the last rule](lifting-the-last-rule-takes-two-saves.md). That fix brought it in.

**How it showed.** A backup with no marker was copied over the folder with no pause. A colleague got a file that only the newer rules named.

**Cause.** `came_alone` looks for signs of a restore only in files that sync, and were written within 11 s of the rule file.
A copy that spends that long on an ignored folder leaves none.

**Fix.** That change was undone. No sign tells every restore from an edit, so returned rules need a second save again.

**Tests.** The case of this name.
