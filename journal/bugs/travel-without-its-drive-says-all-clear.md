# travel-without-its-drive-says-all-clear

**Found by.** The tester of the client on a reporter's laptop, a model.

**How it showed.** A first `travel` left an editor's backup. A second, with the folder's drive not mounted, said that
the folder was removed, exited 0 and forgot it. A revoked laptop's first `travel` did the same, and left every document.

**Cause.** cli/commands/travel.rs `finish` takes `!root.exists()` for gone, and drops the leftover. Only a space that is
in use has its marker checked first, and a leftover does not record its disk.

**Fix.** A leftover records where its drive was mounted, and is neither touched nor called clear while that drive is not
there. A space that is not in use is not left while its folder is missing or empty.

**Cost.** A revoked device whose folder was deleted by hand needs `cranny forget FOLDER`, and so does a leftover whose
drive is gone for good.

**Tests.** In `tests/cases`: `travel-without-its-drive-says-all-clear`.
