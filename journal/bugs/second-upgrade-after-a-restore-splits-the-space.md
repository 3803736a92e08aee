# second-upgrade-after-a-restore-splits-the-space

**Found by.** The tester of the operator's tools, a model, by rolling an upgrade back.

**How it showed.** The admin's computer and the only store went back to a backup from format 1, and her next `sync` upgraded the space again. A colleague who had followed
the first upgrade went on getting her files, and said `SAFE` of his own, which nobody else got. Neither `sync` nor `run` ended it, and her `check --repair` passed.

**Cause.** Not traced. The two chains begin with different `Upgrade` records. The member neither stops for that nor gets the admin to take up its epoch, as
logs/forgotten.rs does for a forgotten rotation.

**Fix.** None yet.

**Tests.** The case of this name.
