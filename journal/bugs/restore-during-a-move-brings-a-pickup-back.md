# restore-during-a-move-brings-a-pickup-back

**Found by.** The tester of the operator's tools, a model, by restoring a store at one request of a revocation after another.

**How it showed.** The only store came back with a backup after `cut off`, before the move had deleted anything. `revoke` said `done`, and a copy of the
lost disk opened its pickup and showed its titles. With one restored store of three, that store's share stayed, which opens nothing alone.

**Cause.** Before `done`, `sweep_if_restored_during` in revocation/restored.rs asks only for names that the move deleted. It calls `withdraw_cuts_undone_by`
only if one of those is back, so nothing asks for the shares again.

**Fix.** On a sole store, the admin asks for the shares of its cut-offs once more after it has deleted the markers, and repeats any that was undone.

At first that was all, and with two stores one restored share opened the disk after `done`. So with more stores, the leavers' shares are read back with the markers,
and deleted again. That withdraws no state, since a thief who puts a share back must not hold `done` up.

**Cost.** One get for each pickup that this admin has cut off, before each `done`. With more stores, one for each share of that job's leavers.

**Tests.** The case of this name, and `restored-share-outlasts-done`, which failed before the second fix.
