# `travel` took another space's mount

**Found by.** A model that tested the fix to [a departed space in memory](run-keeps-a-departed-space-in-memory.md). It is a regression of that fix.

**How it showed.** After `travel --offline` from one space, another's mount stayed closed while the stores were out of reach, with no warning. Online, a shell
in the mount could save nothing more. What root saved during the gap lay in the bare directory, never synced, and kept the mount from coming back.

**Cause.** `run` starts afresh as soon as no file is open in a mount. That unmounts every space, and their keys are in the stores.

**Fix.** `run` waits until no space is mounted.

**Cost.** The departed space stays in memory meanwhile, which `travel` says. That is open again: `run-keeps-a-departed-space-beside-a-mount`.

**Tests.** The case of this name, and `travel-breaks-work-in-another-spaces-mount`.
