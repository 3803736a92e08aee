# A mount brings back a file that its own user removed

**Found by.** An accident. `tests/run` began to pass a seed for the stores' faults in `SEED`, which two cases already read for their own work. So `mount-does-as-a-plain-directory`
drew new work, and failed. The runner's variable is now `FAULT_SEED`, and those cases have their seeds back.

**How it shows.** Ben removes a file that he wrote and read, and a round later makes a new one of that name. The old one comes back as a conflict copy. That seed failed 16 runs of 16, and eleven others passed.
It passes on the program from before a mount followed every unseen version that it removes.

**Cause.** Not traced. By reading, the path's record of what was seen is stale after swaps of files and folders, and a later read does not renew it, since the program already counts as that file's reader.
The file then passes for unseen, and its removal is now remembered.

**Tried.** Five short scripts with the same swaps did not show it. Two fixes were weighed and not built. Sparing no version that this device saved would drop a colleague's unseen edit that it had only moved.
Trusting the list of readers would count rsync's reading as seeing again.

**Why the change stays.** It ended a lost edit, and this costs a needless copy.

**Test.** `own-file-that-a-mount-removed-comes-back-as-a-conflict`, which is expected to fail.
