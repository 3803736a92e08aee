# forgotten-archive-hides-all-later-saves

**Found by.** The tester of the operator's tools, a model, by random restores of the admin together with its store.

**How it showed.** After a backup, a colleague saved a file, and the admin changed a role or revoked a device. Then she and the store went back to the backup.
The colleague's device found her again and got her files. But nothing that he saved reached her or the kit any more, new files included, and his `sync` exited 0 with `SAFE`.
His `check --repair` named lost records once. Hers passed. Neither that nor `run` nor the kit ended it.
It also showed with only the store restored, once a second admin had revoked the first. There that admin warned of changes that cannot be shown, after minutes of `run`.

**Cause.** He dropped the manifest of that save when the forgotten closing claimed it, and the restore took the
archive's page. The admin gives that archive up ("a destroyed archive was given up"), so her view of his chain has a gap, and all his later manifests wait behind it.
He never finds that out: logs/omissions.rs compares the archive with what a writer wrote only after an admin's revocation.

**Fix.** A writer that reads a closing which holds less of its chain than an earlier one did reads that earlier one's pages. If any is gone, it says
again what only they held, and signs empty manifests under the missing numbers (`replace_lost_closing`, `bridge_for_others`). Readers take that for a fork
of his chain, and go on. An admin rewrites the whole archive instead, as before. A device that has been made read-only leaves the gap: it cannot
say its files again, and filling it would end the warning that asks for them. What the restored admin herself had saved since the backup stays only on the devices
that had read it, whose `check` fails, and her saves may wait five minutes for it.

**Cost.** One reading of the earlier archive in that case. What he saves before the admin's closing reaches her only after his next `sync`.

**Tests.** The case of this name.
