# A note waited behind photos that were saved one by one

**Found by.** A tester, a model.

**How it showed.** A story took over a minute in each direction, behind an import of photos of 3.8 MB.

**Cause.** Every job of up to 4 MiB competed for the same eight places, oldest first.

**Fix.** Jobs of up to 1 MiB have eight places of their own.

**Cost.** Up to eight more small jobs can run at once in each direction.

**Tests.** `tests/cases/folder/note-waits-behind-photos-saved-one-by-one.py`.
