# A draft of release 0.3.0 was held as if restored

**Found by.** A tester, a model. It came with [the hold on old drafts](restored-mount-saves-an-old-draft.md), and was in no release.

**How it showed.** A file was edited in both the mount and the folder. After the update, `sync` exited 75 and offered `--undo`, which discards the draft.

**Cause.** That release's spool has no record of the device's last manifest, so the folder's save seemed to come after a backup.

**Fix.** Without that record, a save of a file that is in the folder only makes a conflict.

**Cost.** A restored spool without that record saves an old draft of such a file, as that release did.

**Test.** [`earlier-releases-draft-is-held-as-restored`](../../tests/cases/upgrade/earlier-releases-draft-is-held-as-restored.py).
