# `recover` hangs after a restore during `store remove` (open)

**Found by.** A model that reran the case `restore-during-store-remove-leaves-a-gap`. It is a regression: 12 of 12 runs pass at 7c3703f5, and 8 of 15 fail at 97ee6ef1.

**How it showed.** The store that stays goes back to a backup in mid-removal, beside a second running admin. The removal exits 0. `recover` then times out
with no file. The other admin still lists both files.

**Cause.** Not found. The kit's device commits its epoch after 4 s, and logs nothing more. Four runs passed at f4737e90, which is too few to clear that commit.

**Attempt.** None yet.

**Tests.** That case, which is expected to fail. One run fails only half the time, so it now demands 14 good ones.
