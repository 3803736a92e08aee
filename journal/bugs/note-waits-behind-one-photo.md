# A note waited behind one photo

**Found by.** A tester, a model.

**How it showed.** A story that was saved with a photo of 4 MB took a minute to arrive over 70 kB/s.

**Cause.** Changes of up to 4 MiB in all made one job, whose blobs come in order.

**Fix.** Files of up to 1 MiB never share a job with larger ones.

**Cost.** Such a save takes two manifests in place of one.

**Tests.** `tests/cases/folder/note-waits-behind-one-photo.py`.
