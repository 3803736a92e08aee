# `run` keeps a departed space in memory beside a mount

**Found by.** The model that undid [the restart beside a mount](offline-travel-takes-another-spaces-mount.md), as what that leaves.

**How it showed.** After `travel` from one space, its titles stay in the process while another space is mounted. `travel` says so.

**Cause.** Only a fresh process is clean, and a mount ends with its process.

**Still open.** Two attempts failed. Starting afresh broke the mount. Then the C library was made to overwrite every block as it is freed. That took the copies of one title
from 44 to between 8 and 10, in three runs. The rest were in the stacks of threads, some beside what looked like keys, and in buffers that were still in use. Each library
that touches a key can leave such a copy, so wiping cannot be shown to be whole. A fix needs a process for each space, or a mount that outlasts its process.

**Tests.** The case of this name, which is expected to fail.
