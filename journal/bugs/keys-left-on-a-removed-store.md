# keys-left-on-a-removed-store

**Found by.** Both runs of the replay `change-stores`, and an independent record that traced them.

**How it showed.** Devices were shut out for good when a removed home was switched off, although they had run or synced since. No command named the store, or those devices.

**Cause.** There were three ways for a pickup to stay behind.

1. A move needed fifty puts or more, and began again at the first that failed. See [repeating requests](../repeating-requests.md).
2. No pickup moves while an older epoch is open, or a new home is out. A warning said so only without `run`, and named no store.
3. The device slept.

**Fix.** The first is gone. The others must stay: a revoker could miss a pickup that moved in an epoch whose key it lacks, or that a home never heard of. So the answers are now true.
`sync` and `status` name the store. `store remove` and `store destroyed` name each device that has an unretired pickup which does not open without it. A later ticket does not count, since that move may have failed.
So a device that has moved, and could not delete its old share, is named needlessly.

`store destroyed` exits 75 while the store serves such a share, unless a person at a terminal says yes. If it is silent the command only warns, since a store that is really gone must not hold up `done`.
`store remove` still exits 0. With 75, as first planned, every move off a sole store would have waited for its last sleeper.

**Tests.** `one-dropped-put-in-fifty-keeps-keys-on-a-removed-store`, `sync-during-a-revocation-leaves-keys-on-a-removed-store` and `last-home-of-a-sleeper-goes-unsaid`.
The replay, with seed 410901 and `--program`, held in its one run since.
