# A second reading of the stores' answers, limited links and first sheets

A model that wrote none of these changes read them for a decision that is acted on after a wait, and forced each suspicion on the real programs.
It read the S3 back end and `backend/web.rs`, `store check`, `links/pacing.rs` and `links/edition.rs`, and the card's log.

## Found

**A trial with no put vouches only for deletions that its process has met.** With no room for its sample, the trial of undeleting goes by whether any answer had a delete marker.
MinIO marks each get and deletion of a deleted object, and none of a name that never existed. So the trial is right after a deletion or its read-back, and blind otherwise.
The suspect was the new shortcut for puts that fail in other ways. Both finds came through the older one for a full store, and show before these changes too.

- `travel` makes its trial before it deletes the present pickup. On a bucket that had begun to keep versions and was at its quota, it exited 0, and a backup read the documents.
  It now also counts a home as untried if that deletion was marked, and so purges it or says that the keys can be brought back. Case: `travel-misses-the-versions-of-a-full-bucket`.
- A cut-off tries a former home, where the lost device had deleted its own shares. It said `cut off` with no exception, and an older copy of the disk read the documents.
  It now asks for those shares first. Case: the second half of `cut-off-misses-a-trash-on-a-read-only-former-home`.

| option | why not |
|---|---|
| Leave the trial open whenever its put fails | No cut-off would come on a full store. |
| Ask the bucket for its versioning | A narrow key may not. |
| Repeat every trial after `travel`'s last deletion | A silent home would hold each journey for 20 s. Reading the sign costs no request. |

**A join under way was taken for one that was given up.** A join tells the card, waits S, and only then puts its keys on the disk. In that wait `cranny run` or `status` found no keys,
and told the card that the entry had been dropped. With a withheld credential the card then destroys nothing, and says `cut off`.
Three tries did not show it, because the join tells the card again when it first opens the space. The store's log showed the false record between the two. It stands if the second telling fails.
The wallet now knows of each entry that is under way, and the question is asked right before each record. Case: `card-takes-a-join-under-way-for-one-given-up`.

## Held

- On a present home that keeps versions, `revoke`, `card use` and `unshare` stayed `pending` three times in a row, each in a new process. The troubles were a real quota, a denial of every put,
  and a 500 or "full" for the trial's put alone.
- `done` waited for a key that lists, and came once that was deleted or denied on Garage, with the bucket in the path or in the host name. It came once MinIO's key was changed.
  `cranny serve` still says that it refuses another token.
- The credential was replaced by one that lists while `store check` waited on its question. The yes did not drop the new finding, and `done` waited.
- A key with a session, stored by the last release, synced and revoked with no variable set.
- A link was ended while its keeper waited for the upload limit: by `unshare` there or on another admin, and by revoking either admin. The keeper was running, frozen or offline.
  The link opened at no time in the next 80 s.

## Not forced

- On a full bucket, other trials are as blind: `card check`, and those of a device's own login. None of them follows a deletion, and the cut-off has its own.
- A page sends no checksum, so no CORS rule has to change. That is sound only while a page saves no files. No browser was run.

## Changed tests

- The two cases of a joiner's card now end the join before they use the card. `joiners-card-holds-a-key-that-lists-a-store-for-content` still fails before its fix.
  `card-is-given-an-untried-key-by-a-join-or-its-owner` passed before too, as it should. Both are as strict about the key: the card's holder still reads the first sheet, and each now also demands that `card check` fails meanwhile.
  Neither uses the card during the join any more, which the new case does.
- The probe's mock now answers with a real listing's root element. Its assertions are unchanged.
- The ten ported scripts are as strict as their originals, and six are stricter. The control of the one for Garage no longer tries Ceph's code for a quota.
