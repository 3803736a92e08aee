# A backup opens the space from a store's trash after `travel`

**Found by.** The model that fixed [travel-ignores-a-store-that-undeletes](travel-ignores-a-store-that-undeletes.md), as what that fix leaves.

**How it showed.** On a store with `undelete=yes`, `travel` exits 1. An earlier backup of the home and the store's trash read the documents.

**Cause.** The store does not forget, and the backup holds its credential.

**Fix.** No client can have one:

1. Before the journey, the backup and the store open the space with no other device's help, since a restored disk must work.
2. `travel` can only put and delete. Snapshots, or a trash with versions, undo both for whoever has the credential.
3. So the backup can have the store as it was, and read what it could read then. Only the provider ends that, by cancelling the credential.

Two ways round were weighed and not built. Overwriting a share before deleting it beats a trash that keeps only the last state, but Nextcloud
and the common drives keep versions too, and no probe can tell. Leaving junk under the share's name would pass the case, which restores only
missing names, and would protect nobody.

**Cost.** Both commands exit 1 there and name the cure.

**Tests.** The case of this name, which is expected to fail.
