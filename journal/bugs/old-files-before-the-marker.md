# old-files-before-the-marker

**Found by.** The README's known issues named it. A model wrote the case.

**How it showed.** A backup was copied over a folder beside `run`, `.cranny` last. An old story replaced a colleague's newer
one for everyone, which is left in the history.

**Cause.** Only the marker shows a restore.

**Fix.** It is open. Until the marker comes, the disk is exactly that of a user who has copied one old file back on purpose, and
that must be saved within seconds. So nothing can keep it from being published. Taking such saves back once the marker has come
is possible, but would also take back what the user had put back on purpose just before. That was not built.

**Tests.** The case `old-files-before-the-marker`, which is expected to fail.
