# upgrade-ends-links-made-after-a-demotion

**Found by.** A tester of recent fixes, a model.

**How it showed.** A link that was made after a demotion stopped opening at the upgrade, whose `sync` exited 0 and did not
mention it.

**Cause.** The upgrade makes the first later warden, so engine/state/links.rs `is_known_to_demoted` holds for every link of
format 1. The former admin can indeed open those tickets, but only `role` says that links end, and the changelog says that they
keep working. It is new with the fix of `demoted-admin-keeps-links`.

**Fix.** Only a device that was an admin at the upgrade, or since, counts as demoted.

**Cost.** An admin that was demoted in format 1 can still open the tickets of that format's links, as it could before the upgrade. Revoking it
ends them, and the changelog says how to replace them.

**Tests.** In `tests/cases`: `upgrade-ends-links-made-after-a-demotion`.
