# A wipe during `store remove` splits the space

**Found by.** The tester of the operator's tools, a model, with drawn faults during a move onto one store.

**How it showed.** The store that was to stay went out during the move, and came back empty. The other still had every file. `store remove`, `sync` and
`check --repair` on the only admin then exited 75, and blamed a thief. A colleague who had not synced since went on saving under the old keys, and his `sync`
exited 0. The admin never got that file, and her `status` said `SAFE`. The kit brought back every file, his too.

**Cause.** `is_anything_left` in logs/abandoned.rs asks only the newest epoch's homes for the earlier markers, which are on the store that is leaving. So the epoch
counts as abandoned, and then nothing is put back. The colleague finds no commit, and stays where he was. After a short outage the admin mostly refills the
store first.

**Fix.** If the new homes show nothing, the device also asks each former home for the marker of an epoch that has yet to be emptied. Emptied
epochs do not count, since nobody would sweep a marker that a thief put back on a store that has left.

**Cost.** A few more gets before an epoch counts as abandoned, and one time-out if a former home is silent.

**Tests.** The case of this name.
