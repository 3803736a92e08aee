# A restore of the only store during a save left a hole in the file

**Found by.** Models. One tried the lead that an upload trusts old acknowledgements. The tester of stores, backups and upgrades then varied
the outage, and the tester of the operator's tools restored the store at each put of a save in turn.

**How it showed.** The only store acknowledged some or all of a file's content, and went back to a backup. The writer said `SAFE` with no
warning, and no other device could read the file. After a 503 with no `Retry-After` the upload's reservation was lost too, and readers saw no
more of that device's log until one of its commands ran for some seconds.

**Cause.** A save trusted its receipts across an outage. Only an upload that was resumed asked whether the store still had its blobs.

**Fix.** In `blobs/receipts.rs`, one moment at a time. All but the first apply only to a space of one store: with more, the others keep what
a backup takes from one.

| The restore came | Why it was missed | What happens now |
|---|---|---|
| While an upload sat out an outage | The upload just went on | It asks for the last four blobs from before. If one is gone the attempt ends, and the next asks for all |
| Behind a 503 to a blob | The store client repeats such a put, so `note_outage` was not called | The client counts refusals, and a rise counts as an outage |
| While the manifest was queued | Receipts were doubted only around puts of blobs | A manifest that is saved over 5 s after it was made, or soon after an outage, has its content checked and put again from the local files |
| Behind a 503 to the manifest | `doubt_uploads_if_held_up` did not compare the count | If that has risen since an upload's last receipt, the last four blobs are asked for. If one is missing, all are checked and put again |

**Cost.** A few gets after each outage, and one for each blob of a late manifest. On a sole store that rations requests, an upload asks for
some blobs again, and a save takes up to four more gets. The writer does not notice a restore that shows only as a pause of under 5 s.

**Tests.** The cases `restore-during-an-upload-leaves-a-hole`, `restore-behind-a-503-leaves-a-hole`,
`restore-before-the-manifest-leaves-a-hole` and `restore-behind-the-manifests-503-leaves-a-hole`.
