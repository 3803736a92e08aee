# Admins that all lacked a record waited for each other

**Found by.** The simulator, against a thief. It had been recorded as a limit.

**How it showed.** A thief destroyed the archive, or a device's papers, before any admin had read them. With two admins, the revocation
stayed `pending` or `cut off` until the user revoked all admins but one. The kit's device was one such admin (`thief` 31404322 at `5e8e49d`
fits, and was not replayed).

**Cause.** An admin went on without a record only if it was the last, since another might have it. None could say that it did not.

**Fix.** Each says so to each other admin, under their pair secret. The logs would not do: an admin that lacks the archive cannot
write its own, and the thief can erase them. An admin goes on once all have said so. It also publishes the papers that another lacks, or two that
lacked different ones would still wait. The simulator's users no longer revoke admins to get out.

**What is left.** An admin that is off may have the record, so it is waited for until it runs or is revoked. Going on would make `done` false
of the uploads and pickups that only it knows. One on an earlier release says nothing, and is waited for as before.

**Cost.** A new small object, put only in this state. It holds hashes, and stays in the stores like a report.

**Tests.** The case of this name, `admins_that_all_lack_a_destroyed_archive_go_on_without_it`, which was a `limit_` test, and the two in `forgeries/papers.rs`.
