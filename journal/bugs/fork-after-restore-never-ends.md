# fork-after-restore-never-ends

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After the admin and its store go back to one backup, a colleague is left on keys of its own, and is
told `SAFE`. The admin's computer also hosts the only store. After the backup a role changes, and the colleague follows.
The computer is restored, and the admin changes a role again, under the same number. Neither side sees the other's keys.
Both say `SAFE` and pass `check --repair`, but nothing that one saves reaches the other.

**Cause.** The restored admin used rotation number 2 again, and the member looked only for number 3. Nothing told the admin
of the member's epoch either, so the two stayed apart even if it did not change the keys again.

**Fix.** In `logs/forgotten.rs`. A device whose epoch's marker does not show reads its own grant again. If that is gone or
offers another epoch, it reads its earlier grants too, and so finds the rival and stops saving. It puts back its commit,
reports it to every admin, and rings the other epochs' bells. An admin reads the reports at each `sync`, hourly, and after
such a ring. It publishes that epoch again and follows it with another, or ends the fork by a reset.

Two things failed first. An admin that took up every report heard of its own demotion before any grant led there, and was
stuck; now it takes up only an epoch with no marker. And the admin took its own forgotten manifests, which the member
carried, for a running copy's, and stopped; now those of the recalled epoch and its ancestors count as a restored disk's.

**Cost.** An admin's `sync` takes two more gets for each device. Nothing new is stored. Until a restored admin is online,
a member that has no rival to find goes on saving where only devices of its own epoch read.

**Tests.** In `tests/cases`: `fork-after-restore-never-ends` and `restored-admin-never-hears-of-lost-keys`.
