# second-upgrade-after-a-restore-splits-the-space

**Found by.** The tester of the operator's tools, a model, by rolling an upgrade back.

**How it showed.** The admin's computer and the only store went back to a backup from format 1, and her next `sync` upgraded the space again. A colleague who had followed
the first upgrade went on getting her files, and said `SAFE` of his own, which nobody else got. Neither `sync` nor `run` ended it, and her `check --repair` passed.

**Cause.** Two things. A device that misses its epoch reads its grants again back to the record that admitted it, and an `Upgrade` lists every device,
so it read none. And `Proven::new` took any second `Upgrade` for a forgery, since one could list anyone.

**Fix.** A device of format 1 reads its grant to the upgrade too. A second `Upgrade` counts as a fork if its signer is an admin in the first, who could
as well fork after it. So the member stops and reports, and the admin's reset ends it. Each chain weighs such a fork against its own upgrade's roster,
so a closing voids that of a removed admin. Anyone else's is still a forgery.

**Cost.** One more change of keys. Both devices need this release.

**Tests.** The case of this name, and two of upgrades in crates/protocol/src/tests/proven.rs.
