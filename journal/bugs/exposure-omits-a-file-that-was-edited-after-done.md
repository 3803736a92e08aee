# `exposure` omitted a file that was edited after `done`

**Found by.** The tester of stores, a model.

**How it showed.** Once a file had been edited or renamed after `done`, and its old version freed, the report neither named nor
counted it, although the lost laptop held it.

**Cause.** Only kept versions that the laptop could have read counted, and none was left.

**Fix.** The later versions stand in, unless the file is known to have begun after `done`. A device notes who wrote each first version
that it drops, and in which manifest.

**Cost.** A small row for each such file. A file whose first version an earlier release dropped may be named needlessly.

**Tests.** The case `exposure-omits-a-file-that-was-edited-after-done`.
