# An edit that kept size and time was lost on exFAT

**Found by.** The project's own manual, where a model had recorded it as a limit.

**How it showed.** It was never saved, and a colleague's next version overwrote it.

**Cause.** An equal stamp was taken for equal bytes, also on a disk that keeps no time of change.

**Fix.** On such a disk a file is read before anything is done to it, and when the watcher names it. Each full survey
also draws about 64 MiB of files to read again. Reading all would make each `sync` of a large drive take hours.

**Cost.** Those reads. In a larger folder that is not watched, the edit may take many passes to be found, but is not
overwritten meanwhile. Damage by such a disk now passes for an edit, unless it leaves only zeros. The draw has since become
[a cursor, which also covers tmpfs](../unstamped-writes.md).

**Tests.** In `tests/cases`: `edit-with-old-time-is-lost-on-exfat`, `edit-with-old-time-shows-late-on-exfat` and
`write-through-a-memory-map-is-not-saved`. The last always passed on an ordinary disk, where a save's flush has the next write stamped.
