# `run` kept a departed space in memory

**Found by.** An admission in the project's own records. A model wrote the case.

**How it showed.** After `travel`, titles and keys stayed in the process if another space was mounted or had a passphrase.

**Cause.** Only a fresh process is clean, and that would have stopped the other space.

**Fix.** `run` starts afresh once no file is open in a mount, and `travel` says if one is. The passphrase's key goes to the next program in a pipe. It
counts only with a file in the home that every lock removes, so a lock in between holds.

**Cost.** Mounts are made anew, so a shell must enter its directory again.

**Tests.** The case of this name, which failed before the fix.
