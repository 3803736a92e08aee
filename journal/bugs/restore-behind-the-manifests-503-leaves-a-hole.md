# restore-behind-the-manifests-503-leaves-a-hole

**Found by.** The tester of the operator's tools, a model, by restoring the only store at each put of a save in turn.

**How it showed.** The store acknowledged a file's content, said 503 to its manifest for a second, and came back with a backup. The writer said
`SAFE`, also at later syncs, and no other device could read the file.

**Cause.** The store client repeats that put by itself. `Receipts::add` compares the count of refusals, but `doubt_uploads_if_held_up` in
blobs/receipts.rs does not. So the fixes of `restore-behind-a-503-leaves-a-hole` and `restore-before-the-manifest-leaves-a-hole` leave this between them.

**Fix.** Before a manifest counts as saved, the store's count of refusals is compared with that at the last receipt of each of its uploads. If it has
risen, the store is asked for the last four blobs that it got. If one is missing, all are checked, and put again from the local files.

**Cost.** On a sole store that rations requests, up to four more gets for a save.

**Tests.** The case of this name.
