# The changes in 0.4.0, one by one

[The changelog](../CHANGELOG.md#040) has what most users need. Each line here was written when its change was made, so it compares with the build
before that one, which need not be 0.3.0. [Performance](../docs/reference/performance.md) compares the releases.

## New

- A [browser can be a device](../docs/guide/browser.md), on a phone, a Mac or Windows. `packaging/app DIR` builds its site, `page --serve` tries it, and `page --check` compares a host's copy.
  `invite --web` and `pair --web` print a link and a QR code, after trying each store's CORS.
- The local page uploads, downloads, edits, renames, moves and deletes, shows pictures, and restores a deleted folder. It is laid out for a phone. On the static page a download can be cancelled.
- `cranny keeper` makes a machine that stays on a [keeper](../docs/guide/large-spaces.md#keepers): it admits devices, changes the keys, and vaults what is two minutes old. `status` and the page offer one to a large space.
  Messages now say keeper for lender. `lender on` and the JSON fields are unchanged.
- [An organisation](../docs/guide/organisation.md): `cranny org`, `cranny fleet`, `invite --person` and a Fleet screen. One operator sees every device's health, and has a lost device or a leaver revoked in every attached space.
  He can read no file or title, and can add nobody.
- [For servers](../docs/guide/servers.md): `status --check`, `run --metrics` and `service --system`. The log tells of failing stores, and of devices that join, change role or go. `status` gives requests and cost once for the device.
- A name in `revoke` that fits several devices means the one that you may revoke.
- A page says when an upload, a move or a deletion has met a colleague's change. A command says when it waits out the stores' staleness.
- `cranny-lab replay --phases` prints where each revocation's time goes.
- The manual is laid out as guide, reference and design, so its pages have moved.
- A save that waits for new keys names the admins that it waits for, and `revoke` says when it waits for checks that a running admin would have made beforehand.

## Faster

- In a space of over 16 devices, a revocation takes no longer by one admin than by another. A move with helpers ends sooner, and the next begins while it is being checked.
- `done` no longer asks for small files that were bundled before the last move, under keys of format 4.
- Above 150 devices, news takes half the bytes, and with six stores or more it comes mostly from those that are no homes. A device that has slept for up to 19 minutes catches up from a few objects.
- Old files open sooner through a keeper, also when many devices wake together, and a vault empties faster.
- A device in a large, busy space takes about a fifth less processor time. A move under overload gets slower without getting larger, and an admin's check of old names no longer delays a cut-off or saves.
- A look at the whole folder no longer holds up other files, and `get`, `evict` and `restore` of one file look at nothing else in a large folder. A file costs a third to a half of the system calls, and 200 ignore rules cost no more than none.
- In a space of up to 16, a colleague's second edit reaches an unattended device in about a second.
- `travel` leaves several spaces side by side, and one that fails no longer stops the others. `card new` no longer tries every pair of stores, and many lost files no longer slow a running device.
- Saves on slow links take fewer round trips. After many revocations, an admin's idle `sync` takes less than half the requests.

## Saved files stay

- A change of keys that is tried again at once puts the keys again that a restored store has lost. An upload is not called saved over blobs that it has lost and a cache still shows.
- Where a full store and a proxy give the same short answer, a file is called "lost, or cut short on its way".
- A move, a sweep or a bundling deletes a copy only after reading another, and keeps it on the disk until it has read that again.
- A save that has waited counts only once its content is seen on enough stores. Devices tell each other of a loss, and one that has the file puts it back.
- A folder reads a file before letting it go, so edits on exFAT and through memory maps are kept. No upload is saved torn.
- A mount keeps mapped writes, writes on a full disk, databases with their logs, and a colleague's version that you have not seen.
- `deletions --undo` also undoes what passed before the brake closed. A command that waits acts only on the files that it was given.
- In a mount, saves and renames keep a file's history, and `status` lists conflicts. `share`, `restore` and `undo` save its changes first.
- A proxy that spoils downloads makes a revocation wait, and has no file called lost. A store whose disk is not mounted no longer passes for an empty one.
- Lenders check an admin's word before they delete, so a stolen admin cannot have the vault emptied. After such a theft, run `undo` on a lender.
- A new version's id is bound to its content. `restore` refuses an older id that a thief has given two contents.
- After the stores go back to before a change of keys, the kit no longer recovers an empty folder, whichever device or command comes first.
- A save in a mount keeps a colleague's unseen version as a conflict copy, however slow it is. A backup by rsync, rclone or zip does not count as seeing. `status` no longer says `SAFE` over a file in a deleted folder's place.
- `store remove` empties no store onto one that was found empty. An interrupted `store add` or `store restored` no longer has a mount point taken for its store.
- A `store remove` that waits for an unmounted disk keeps saving to the store that is leaving.
- An admin asks the stores for every file in turn, within a month, and puts back what they have lost. `status` gives the age of the last pass.
- A sole store that goes back to a backup during a move loses no file to a late deletion, while the mover keeps it: for 16 minutes.
- **Nothing is downloaded to exFAT under FUSE,** or to any disk where that could overwrite a save. A new folder is refused there, and an existing one only saves.
- On NTFS and NFS, a file that is put back overwrites no save, and an interrupted `sync` leaves no spare file and puts no other file's bytes under a name.
- `status` no longer calls all saved while a new file is being renamed. A deletion that `sync` saved in the middle of a restore is asked about.
- A mount's files have a time of change, so backups see an edit that keeps its time. Its ignored files move to `NAME.local-1` if a file takes their folder's place.
- Two images of one running machine lose fewer saves, and keep no link open after `done`. One can still overwrite the other's last save.
- An upload that is spoiled on its way to a store fails, and is sent again. Update `cranny serve` too. A bucket whose lifecycle rule deletes objects is refused, and `status` warns of a later rule.
- A file's older text no longer takes its name while a version between is on its way.
- A device that copies of an admin's disk let in is no longer missed by the others.

## `done` and `cut off` mean it

- After every store had gone back to a backup, a put that landed late could keep the admins from hearing of a forgotten revocation. A stolen admin's archive can no longer have bundled files moved to names that `done` skips.
- A disk that is unmounted just after Cranny has looked at it no longer passes for the store. `revoke` with an earlier `--since` takes back a lost admin's word that a store was wiped.
- `done` no longer misses a late put because the steps after its look were slow, or because its admin had not run since another's revocation.
- A later revocation's `done` also covers a put that landed just after an earlier one.
- `done` misses no erased save that a `sync` had finished. `recover` says that it cannot vouch for the last saves after a theft.
- `done` is no longer false if a bucket's own address was given as its endpoint, or behind a proxy that refuses listings. A store that fails every put, as Garage does at its quota, no longer holds up `cut off`.
- `done` asks every store for every old name, and counts no answer from a place that does not show the space. A lost log entry is noticed, and put back.
- A cancelled or used invite lets nobody in. `revoke --member` covers that person's invites, and `--since now` is the moment at which you typed it.
- A card says `pending` where its device has keys that it cannot reach, and that device says so at each `sync`.
- A card also says `pending` if the same member has added a device since its own last ran. Run `cranny sync` on that one after adding another.
- `revoke`, `share`, `unshare`, `travel` and cards try credentials afresh: replaced ones, anonymous access, and each on the space's other stores of the same server.
- `exposure` no longer says that a lender, or a borrower whose records are gone, could open nothing. It names a file whose earlier versions are freed.
- A cut-off finds a device's moved keys even if their record was erased. The admin that revokes checks a move that another has finished.
- `unshare`, `travel`, `passphrase` and cards believe no deletion on a store that was found empty, or that goes on serving what it deleted.
- `done` holds after a lender resigns, and after a restore just behind a change of keys if that admin ends the move. Keeping an admin after `recover` silences no later word that it was revoked.
- A card notices that its stores went back after the theft, and knows a new home in the same place on its computer. It says `pending` while a replaced credential
  that can list is not cancelled. `recover` tells old cards before it downloads.
- `unshare` and `done` no longer believe the empty mount point of a store that an earlier release removed, or one whose mark a thief has erased. Nor does `cut off` after `store restored` of a removed store.
- A store is no longer called empty because it was full, was removed while unmounted, is damaged, or was refilled by an admin that is lost since.
- A lender deletes a put of its own that lands after a recall. An admin keeps asking for old names, so single objects that a restore brings back are found.
- `travel`, and a cut-off on a removed store, notice the old versions of a MinIO bucket that is full. A card no longer takes a join under way for one that was given up.
- A lender sweeps again if a store goes back during its sweep, and `done` waits for that.
- `cut off` waits if a former home store can undelete, or shows nothing of the space.
- After `recover`, `done` waits for saves that a thief has erased. `revoke X --without X` ends that wait. In new spaces, the kit passes a founder's deleted grants.
- `done` asks about a store that a lost admin added, a bound that it lowered, a device that it let in, and a lost device's own login. Answer with `cranny devices --checked`: a script that expects `done` there must run that.
- `done` looks at the stores again if it has had to wait, and so does a second `revoke`. It believes no cancellation of an invite that a thief may have dated back.
- `cut off` names what only `done` will cover. `revoke` asks for the recovery kit where no admin that is left can be believed.
- `exposure` and `undo` name the changes that only a lost admin's archive tells of. `undo` takes back an edit beside a deleted side of a conflict.

## Less gets out

- A paired laptop that was revoked along with its owner gets none of her later spaces. A device that is revoked from any space ends its pairings, even if that was before this update: run `cranny pair` again.
- An S3 key or secret may have a colon. Earlier releases failed to log in with one, and sent the secret in URLs: replace any such key that you tried.
- Updating a link deletes what it showed before, and keepers clear existing links of that. `share` refuses a version that you have not had, also in a mount.
  `unshare` goes by what each link shows, and a link that ends otherwise is purged too.
  **A folder's link leaves hidden files out,** and names them.
- A file that is ignored, deleted or moved away during its upload is not published. A mount follows the folder's ignore rules and brakes, and a restored home asks before saving its drafts. A colleague cannot make Git run a program.
- rsync's temporary `.NAME.XXXXXX` is ignored with `NAME`. A real file of such a name, as `.env.Docker` beside an ignored `.env`, is listed as skipped and needs a `!` rule.
  `sync` waits for a slow copy's rules. A mount holds a copied project until its `.crannyignore` is in the space's folder,
  and renames no folder away from its rules.
- A mount saves nothing that is written under an ignored name, also in a colleague's document, and `status` lists such edits. Any refused `.crannyignore` holds the new files in its folder.
- `NAME.part`, `NAME.tmp` and the like are ignored with `NAME`. `status` names files that were sent before their rule came or after it was deleted, and a replaced file whose link stands.
- A link's copy is given up once its file is deleted. `unshare` names a link that went with an editor's backup.
- A card gets no key of a space before the join has ended and the key has been tried. After a `join` it notices if its stores go back to a backup.
- A card names its device, lists each space at once, and says first if the device is not cut off. `card check` says if it has been used.
- `revoke` and `status` name the links that a revocation ends. `unshare` no longer blames another folder's link, and `exposure` lists conflict copies by their names.
- The page no longer offers an expiry that a link does not get, dates a conflict's sides by their edits, and stops saying that all is saved as soon as a file changes.
- `lock`, `travel` and `forget` leave no plain text or keys behind, and no child process gets a secret.
- The page acts on the very device, card, link or version that a row showed, and follows a revocation through an outage. A kit counts as kept only once its box is ticked.
  It no longer says that a finished `travel` or `forget` was stopped.

## Fewer hangs and late files

- A burst past a store's rate limit, or a 503 now and then, no longer slows a revocation to a trickle, or keeps a device's saves behind its own part of a move.
- On slow links, a revoked device's last saves arrive in time. A device no longer takes an honest writer for a copy when an archive brings its manifest first.
- A gateway that gives some requests an empty 200 no longer raises the store's staleness bound. On stores with S above 3 s, news keeps the 30 s after every relay has died.
- A request that fails is repeated by itself, so revocations, `passphrase` and a change of stores finish on links that drop a few, however large the space.
- `sync` and `status` name a removed store that the device still needs. `store remove` and `store destroyed` name such devices.
- A large upload that meets a revocation on a slow line is saved, and no longer downloaded again and again.
- `pause` stops the downloads of `restore` and `evict`. An interrupted download that cannot fit gives up its room. A Mac's `._NAME` files need no attention.
- `store credential` replaces a key that is cancelled already. A key that was taken with `store login`, and became the shared one, no longer misses the next change.
- `invite` names another space that will hold the join up. `pair` names only its own device.
- A small file, a `restore` or a revocation no longer waits behind a large transfer. Links' copies heed `pause` and `limit --up`.
- A link to a large file no longer hangs an admin's `sync` or `travel`, and `card new` no longer waits for a destroyed store.
- Idle devices look more often, and as often as one in use after any trouble or change of keys. Spaces of up to 48 devices keep the 30 s on links whose requests take a second.
- A cut-off no longer waits for a store that a device left under an earlier release, and mostly not for one that is being removed.
- Pauses that a store asks for during a `join` no longer slow every later revocation. `recover` can do without a store that died as it was added.
- A gateway's empty answer no longer passes for a credential that can list or undelete.
- Buckets that need their name in the host work, as do self-signed certificates and roots that are added while `cranny run` is on. A store's own reason for a refusal is shown.
- rclone's variables for its own servers no longer break a store. The unit of `cranny service` has `PATH`, `SSL_CERT_DIR` and rclone's settings.
- `revoke` names a wiped store that keeps a link from ending. An admin that was off during a refill hears that another store is destroyed, and syncs again.
- A full disk under `serve --log`, a hung directory, a brief 401 or a slow line to rclone no longer stops a store. Vaulting, recalling and
  compaction work on stores with little room, give it back where they do not fit, and go on after a failed request. A failed download no longer makes `sync` spin. Background checks give way on a rationed store.
- A failed try of `recover` no longer pauses the next one's device. `travel` outlasts a brief outage beside a dead store.
- A demoted admin names the devices that its `done` waits for, and `cranny devices --checked` ends the wait.

## Slower

- A device in a large, busy space takes about 5 MB more memory. In a folder of 10,000 files or more, `get`, `evict` and `restore` of one file no longer sync others in passing.
- In a space of over 16 devices with several admins, every revocation pauses saves for about 4 s at S = 3 s. Above 150 devices, each makes about 0.8 more requests a second.
- Emptying a vault on a fast line takes up to 768 MiB more memory and 4 GiB more disk.
- `done` grows with the small saves that were made before format 4, and each moved byte is downloaded twice more and written to the disk once. [Performance](../docs/reference/performance.md) has the figures.
  Moves on WebDAV, and on rclone remotes that write in place, have no helpers.
- Each replaced, deleted or evicted file is read once more. Updating a link takes 255 deletions on each of its stores.
- `join`, `invite --cancel`, `travel`, `forget`, `passphrase` and a second `share` wait out the stores' staleness once or twice more.
  A new link waits twice that and 3 s. A small save after a pause takes one more round trip.
- Admins ask for every old name about five more times in the year after a move.
- Each of several lenders may change the keys before it vaults, and any device that has swept a restored store may ask for that.
- Each GiB that goes to a bucket takes about 3 s more of processor time for its checksum, or about half that in a long upload to one that checks CRC32. Puts to WebDAV with no TLS are read back.
- An idle device makes a fifth more requests. For three minutes after a store's rate limit is lifted, news stays slower.
- A `sync` without `run`, and a mount, wait up to 15 s while a new folder is still being written.
- A silent former home store delays `cut off` by 4 s.
- Each device tries each store's credential once on the space's other stores of that server, which may log that as refused.
