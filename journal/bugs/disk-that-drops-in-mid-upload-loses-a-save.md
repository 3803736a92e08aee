# A disk that is unmounted in mid-upload loses a save

**Found by.** A tester of the earlier fixes, a model.

**How it showed.** The last blob of a film lands in the mount point of the sole store for content only, `sync` exits 0, and no store has a good copy once the disk is back.

**Cause.** The place is looked at only before a put, and that look stands for 4 s.

**Fix.** A save looks at that store again between its last blob and its manifest. If that fails, it asks for every blob before it resumes.

**Cost.** One more get for each save of large files there. A disk that drops and is back between two looks, 4 s apart, is still missed.

**Tests.** The case of this name, which failed before the fix.
