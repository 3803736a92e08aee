# forgotten-archive-hides-all-later-saves

**Found by.** The tester of the operator's tools, a model, by random restores of the admin together with its store.

**How it showed.** After a backup, a colleague saved a file, and the admin changed a role or revoked a device. Then she and the store went back to the backup.
The colleague's device found her again and got her files. But nothing that he saved reached her or the kit any more, new files included, and his `sync` exited 0 with `SAFE`.
His `check --repair` named lost records once. Hers passed. Neither that nor `run` nor the kit ended it.
It also showed with only the store restored, once a second admin had revoked the first. There that admin warned of changes that cannot be shown, after minutes of `run`.

**Cause.** From the log and the code, not from a fix. He dropped the manifest of that save when the forgotten closing claimed it, and the restore took the
archive's page. The admin gives that archive up ("a destroyed archive was given up"), so her view of his chain has a gap, and all his later manifests wait behind it.
He never finds that out: logs/omissions.rs compares the archive with what a writer wrote only after an admin's revocation.

**Fix.** Open.

**Tests.** The case of this name.
