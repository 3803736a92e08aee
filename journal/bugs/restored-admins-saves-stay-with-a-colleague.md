# restored-admins-saves-stay-with-a-colleague

**Found by.** A model, while fixing forgotten-archive-hides-all-later-saves. The tester of the engine's last fixes, a model, repeated it.

**How it showed.** After a backup, the only admin saved a file and changed a role. Then she and the store went back to the backup. A colleague kept the file, and she
never got it, while both `sync`s exited 0. His `check --repair` put its content back, and that did not help. It arrived once he edited it.

**Cause.** From the code, not from a fix. Only the forgotten closing's pages held that version. A writer says again what they held of its own chain
(`replace_lost_closing`), and its author has forgotten it.

**Fix.** A colleague [publishes again](../what-a-restore-forgets.md#saves-that-only-a-lost-closing-held) what only that closing held, and then does without it.

**Tests.** The case of this name.
