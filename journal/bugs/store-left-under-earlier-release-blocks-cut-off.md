# A store that was left under an earlier release is never cleared

**Found by.** The tester of the operator's tools, a model, with drawn commands in half-upgraded spaces.

**How it showed.** One store of two was removed while a laptop ran the second release. The laptop upgraded, every device synced twice, and the store was
switched off, as the manual allows. The laptop's revocation then stayed at `pending`.

**Cause.** It is that of [a space that grew from one store](../../tests/cases/upgrade/first-store-of-upgraded-space-blocks-cut-off.py). The second release leaves no forward,
so `is_only_way_in` in entry/retired.rs keeps the old pickup, and the removed store is never cleared.

**Fix.** The device deletes its share from the removed store in any case, and its backups open through the store that stays. So an admin clears a store on which only
such earlier pickups remain, once it has seen that their shares are gone. That needs no word from the device, and so works in format 2.

**Cost.** One get for each such pickup.

**Tests.** The case of this name, which failed before the fix.
