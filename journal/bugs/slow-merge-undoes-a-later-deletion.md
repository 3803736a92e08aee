# A slow merge undid a later deletion

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** A film that a third person had deleted came back, or replaced the cut that he had kept. A pause did not stop its download.

**Cause.** The merge downloaded the content, and was then signed as it had been planned.

**Fix.** A merge or a parting is signed only while all its bases stand. A large file is merged by naming its chunks, with no download.

**Cost.** None.

**Tests.** In `tests/cases`: `slow-merge-undoes-a-later-deletion`, `slow-merge-replaces-the-cut-that-was-kept`, `pause-does-not-stop-a-merge`.
