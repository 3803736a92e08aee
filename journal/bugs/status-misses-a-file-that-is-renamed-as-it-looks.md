# `status` misses a file that is renamed as it looks

**Found by.** The checker of a replay of `aged`. A tester, which is a model, [traced it](../replays-after-the-gates.md).

**How it showed.** `status` said that all was saved while a new file was not: in 13 of 316 answers with one rename each.

**Cause.** There were three gaps. A name could go between its listing and its `stat`, or between the survey and its examination. And a file could move into a directory that had been listed.

**Fix.** A walk of the whole folder stats each directory again, and visits the new names of those that have changed. If a new name has gone by its examination, and nothing else is queued, the folder is surveyed again.
After three such surveys, one change counts as unsaved.

**Not chosen.** Any changed directory could have meant "changing". Then a build that writes ignored files would keep `status` from ever saying `SAFE`.

**Cost.** One more `stat` for each directory, and 8 bytes for each name during a walk. A directory is listed again up to 8 times, so a file would have to slip past nine listings.

**Test.** [The case of this name](../../tests/cases/folder/status-misses-a-file-that-is-renamed-as-it-looks.py).
