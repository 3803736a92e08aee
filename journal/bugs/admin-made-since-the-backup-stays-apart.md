# admin-made-since-the-backup-stays-apart

**Found by.** The tester of the operator's tools, a model, by random restores of the admin together with its store.

**How it showed.** After a backup, the only admin made a colleague an admin. Then she and the store went back to the backup. The two
exchanged nothing from then on, and both said `SAFE`. `run` and `check --repair` on both changed nothing. A recovery with the kit joined them again.

**Cause.** The colleague reports the forgotten epoch, but as its admin he also refills the store in the same
pass, which puts that epoch's marker back (upkeep/refill.rs). `read_report` in logs/report.rs takes up only an epoch with no marker. No grant leads the restored admin
there, since only its issuer could make one, and she reads no grants of a device that she takes for a writer.

**Fix.** An admin takes up a reported epoch that has a marker too, if its chain has a record that she signed and has forgotten, and no grant
leads there after S. Taking up every such epoch was tried first. It let a revoked admin's unseen change in while its revocation was under way.

**Cost.** A wait of S and one more look for grants, in that case. The commit of any unknown reported epoch is read.

**Tests.** The case of this name.
