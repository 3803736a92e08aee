# On exFAT under FUSE, a save just before a rename is overwritten (open)

**Found by.** The project's own [journal](save-during-swap-is-overwritten.md).

**How it showed.** With `strace` holding the rename up, a user's save was replaced by a colleague's version.

**Cause.** That driver refuses `RENAME_NOREPLACE`, `RENAME_EXCHANGE` and links, all of which Cranny tries. The kernel's own driver takes the first, by its source; that was not run.

**Why it stays.** Two calls are left that give a file a name.

| call | what it loses |
|---|---|
| a plain rename | whatever was saved since the last look. A placeholder does not help, since an editor replaces or fills that too |
| an exclusive creation, and then a copy | an editor that saves in place opens that very file, and the rest of the copy overwrites its bytes. Programs also read a half file |

Locks bind no editor. So each way has a gap, and the rename's is the shorter: two system calls. The second was not built.

**Tests.** The case of this name, which is expected to fail.
