# Holes that the simulator and the race tests found

The design had been checked on paper. The first engine passed 171 of its first 200 drawn runs. These
are the holes behind the failures, each with its fix. `crates/sim/tests/sim/regressions.rs` and
`races/` force most of the orders. Seeds are not kept as tests, because any change to the engine's
requests makes a seed draw another run.

## Fixed

| hole | promise | fix |
|---|---|---|
| A device that a rotation missed heard only the admins of its own epoch. If that rotation named a new admin and its issuer left, the device saved into a dead epoch for ever. | delivery | The new admin leaves an *introduction*: the appointments that lead to its own. |
| A thief could delete the archive before it moved. No device could join again, and the kit recovered nothing. | delivery | An admin reads the archive before a move counts as finished, and restates its own database if any is gone. |
| A thief who kept putting objects at old names failed every read-back, and held `done` up for ever. | progress | An object served again is deleted beside a fresh name that no thief knows. If that one goes, the store does delete. |
| A grant reached two stores, and one of them lost its disk. The kit asked that one and the third, and recovered an old state. | delivery | The kit asks every store before it concludes that something is absent. |
| An admin began to delete logs while its closing was still only on its own disk. | delivery | A move first saves what is queued. |
| A revoked device whose cut-off was slow went on saving after the closing. | delivery | The drain also waits for the cut-off, and S more. |
| With two stores, an abandoned rotation left a grant on one. A sleeper that asked the other kept a lease on an emptied epoch. | revocation | The next rotation completes it. |
| Concurrent epochs had no home store in common, and one side never found the grant that merged them. | views | The merging admin puts pointers on the stores that lack its earlier grants. |
| A paused recovery committed an epoch for a device whose revocation was done. | revocation | The kit abandons a draft once a revocation has drained. |
| A joiner that a rotation missed saw nothing until an admin came online. | delivery | Any device that holds the key hands it over. |
| One store was out and another served a corrupt copy, so a restored device took that for the end of its log. | views | After a corrupt copy, every other store must answer. |
| With a store out, a moved blob looked unreachable, and its reader never looked for the new epoch. | delivery | The failure is followed by a look for grants. |
| Stores kept the last boards of different dead relays. Each change of term looked like news, and nobody took over. | delivery | A board counts only if it is later than all seen. |
| A clone overwrote the log entry of a closing, and the kit recovered an empty space. | delivery | The entry has a spare copy. |
| A joiner whose share had missed one store distrusted that store, so one outage kept it from an older epoch. | delivery | The epoch's marker vouches for the store. |
| A joiner that dead relays had left short failed each poll before it could look for grants or take over. | delivery | The poll goes on, and reports the gap at its end. |
| An admin that was held up replaced a later closing with its earlier one, which withdrew `done` for good. | progress | A closing replaces only those that reach no further. |
| An admin that the kit's rotation had missed settled in its own epoch, and stopped looking for an introduction. | views | It looks again when its bell says that the epoch is followed. |
| The kit never looked for its own grants, so it worked once. | progress | Every walk of grants includes the kit. |
| An interrupted admin committed a draft whose grant a revoked device held, after that device's `done`. | revocation | An overtaken draft is abandoned, and its number skipped. |
| A writer paused between its ring and its put went on to put under the old key. So did a late marker or ring. | revocation | The epoch is checked again just before each. |
| A put that landed while its name was being swept dropped off the list of litter. | revocation | Litter counts its recordings, and stays if the count moved. |
| A revoker back from a long absence missed a moved pickup, whose announcement survived only in the closing of an admin that it was revoking too. | revocation | The look for announcements reads revoked admins' logs as well. |
| Announcing a new epoch waited for the archive's lock, whose holder waited for that very put. | delivery | The announcement reads no archive. |
| A device that had not read a target's enrolment reported it cut off. | revocation | An unread device counts as having a pickup. |
| Halfway through an archive, a device whose sponsor was unread looked revoked, and an admin began to cut it off. | progress | No admin rotates or cuts off while a closing is unread. |
| A backup restored in the middle of a move brought objects back, and the markers were deleted afterwards. | revocation | `check --repair` samples each emptied epoch's names. A move deletes purged logs again. |
| On real processes, a store was restored after its pieces were deleted and before the markers were. `done` was false for good: no marker was left to show it, and two repairs ran too early to look. | revocation | After the markers, the admin asks each store for one name of each piece. Receipts from each helper would also catch a backup younger than one piece's work, for three times the requests. |
| Only the quorum of a put was timed. A third copy or a copy-back that landed after the move stayed. | revocation | The last copy to end decides whether the name becomes litter. |
| An admin did not state a revocation that another had asked for. That request became void when its author was revoked. | progress | Only a device's own requests, and epochs, count as already stated. |
| Two admins closed one epoch, and a thief had hidden a write from the one that ran the move. The other's closing archived it, so nobody forwarded it or moved its blobs. | revocation, retention | An admin that learns of an upload only after its epoch was closed copies it out. An admin also forwards before it archives. |
| A joiner or sleeper knew only the newest epoch's admins, and could not find a closing by one since removed. | delivery | Welcomes and walks keep every open epoch's record. |
| A store that lacked a device's share was never asked, though it might hold the last copy of an entry. | delivery | It is asked first. Only its "not found" is ignored. |
| With one home store out, one dropped request to another failed a whole scan. | delivery | A store that was healthy is tried twice. |
| A demoted device could not publish what it had queued before, and forwarded it for ever. | progress | Manifests that fill a gap in its chain are accepted. |
| Forks were remembered only in memory, one sequence at a time, so readers kept different sides. | views | The fork is kept on disk. Every manifest up to it is carried by a device that is not forked there. |
| Two copies of an admin rotated under one number, and split the space. | views | An admin reads its own grant back during the drain, and merges the epoch that it finds. |
| A forwarded version whose chunks a compactor had freed superseded a readable one. | retention | It is undone like one whose chunks are missing. |
| A restored admin could not finish a draft for a device whose enrolment it had lost. A destroyed store held `done` back after a half-finished sweep. | progress | The draft skips that device. Destroyed stores do not count. |
| A link stayed readable after its sharer's `done`. Its record was only queued, but it was in the sharer's database, so the background duty put the copy. Nobody else ever heard of the link. | revocation | The first edition waits until the record is saved. |
| The same by another keeper, which had read a record that landed in an old log after the drain. Found by reasoning from the last, and then scripted. | revocation | That keeper waits for the closing, and forwards the record first. |
| A request to join that seemed to fail still landed, and the sponsor admitted keys that the joiner had thrown away. After pairing, that device silently never got the space. Found by the first 13 drawn runs of whole devices. | progress | The anchor is saved before the request, and says whether it has been sent. |
| A rewritten archive left out what each device held, so a later admin's exposure report was too short. Found by reading. | exposure | The rewrite restates it. |
| A move put blobs under an epoch that had missed a joiner, which then called them lost. | retention | A device that no epoch has granted to waits while a move is due. |
| A reader knew of a revoked device whose enrolment a vandal had erased. It waited for a clean epoch to forward the very manifests that would have told the admin. | progress | A copy may go to an unclean epoch whose holders could read it anyway. |
| A vandal destroyed the archive while the only remaining admin slept. That admin never applied anything after the gap, and said nothing. | views | It says so, and a member that has the archive can be made an admin and rewrite it. |
| The same with the closing intact and its pages gone. The last admin waited for them for ever, and could not even cut the thief off. | progress | It gives the closing up, as does anyone whose trusted epochs do not follow it. While another admin remains it still waits, since that one may know of pickups and uploads. |
| A member revoked their own laptop while the admin was away, and the thief erased an entry on the way to that request. The admin never heard of it, so the thief stayed in and all writes queued. | progress | Until a rotation, devices put back the logs of the asker and its sponsors. |
| A stolen admin's branch that had been given up came back when an admin appointed later rotated, since the branch did not list it. That admin fell into the thief's epoch. | revocation | The branch's record is dropped once its issuer is silenced. |
| A forwarder skipped an abandoned upload whose record a vandal had erased, so a stray copy stayed under the old key for good. | revocation | It deletes those names too. |
| Introductions were built from stored commits. A thief who erased one left the missed device saving into a dead epoch. | delivery | Each commit repeats the signed appointments of the open epochs. |
| A thief erased the first entry of a log, and the admin that ran the move never saw the rest. Another closing had archived them, so nobody forwarded or deleted them. | revocation | An admin that reads two closings of one epoch deletes the entries that only the longer counts. |
| Two admins had revoked each other, and the epoch that decided between them kept only the revocations that both had made. It granted every earlier key to a device that one of them had reported `done`. | revocation | It also revokes whomever the side that stays has. The kit takes both sides'. |
| Naming a device that was already revoked with its sponsor spared its own enrolments, and so brought them back, even after `done`. The kit named the rival admins, listed such a device as a recipient, and put no grant for it. | revocation, views | A device stays only if its whole line of sponsors was spared. |
| A settled device read its introduction only while the bell said that its epoch was followed. Another ring overwrote that one, and the device stayed in a dead epoch. | views | It also looks every 10 s, and any ring starts a longer watch. |
| The kit missed an admin, and the recovered device went offline before it could merge. That admin reported `done` with the kit's commit readable. Found by reasoning from the last. | revocation | The kit rotates again before the recovery ends. |
| A note of rivals was put just after the move had deleted that name, by a device that had not seen the closing. Another went into a clone's branch that no admin knew. The old key opened both, and the rings that went with them. | revocation | Neither holds anything that the epoch's key opens. |
| A joiner waited for ever for a manifest that its sponsor had read. It had been erased or never saved, and the sponsor was gone. | progress | It waits a minute from its enrolment, and then goes on like any other reader. |
| One admin replaced lost pages while another's closing kept them. Joiners stopped at that one, and later closings inherited its pages. | delivery | A reader tries every closing. An admin checks the archive after two that were written side by side. |
| Among concurrent epochs a writer left one with an entry unsaved, deleted that entry, and came back. All that it then saved lay behind the gap. | delivery | The entry is kept while its epoch is a tip, and is put first. |
| An admin completed an abandoned grant by copying it unopened, and so put one store's corrupt copy over the good one. The device never got past that number. | delivery | The admin puts a fresh pointer, and only where there is nothing. |
| A thief erased the middle of a log, and its author then left for a journey with the only copy. | delivery | A device reads its whole log back before it leaves, and stays if it cannot mend it. |
| One admin added a home store while another rotated and saved. The second's grants lay only on the old home, and with two homes a read takes either one's word. The write was lost with its author. | delivery | A drain looks for grants on the older epochs' homes too. |
| A copy of an admin came back after three minutes offline, and put its queued entries over its twin's. One held the successor of a version that the twin had compacted away. | views | A device that has been away reads the position first, and stops. |
| A clone overwrote a closing. Only `sync` and the kit read the spare copy, so a device that joined with a daemon never saw the history. One that had slept had no sign that any was missing. | delivery | A running device reads the spare too, and needs no sign. |
| An admin's clone rotated, noticed its twin and stopped. The twin then overwrote its grants, and never learned of the epoch in which a third device had saved. | delivery | A clone that stops leaves the admins a note of its epochs, and a drain reads it. |
| A pointer led a missed device past the epoch that appointed an admin, and the next did not list that admin. Its introduction was then too old to count, and the device saved into a dead epoch. | delivery | An appointment counts while its epoch is open, if a trusted tip repeats it. |
| A reader that knew of an accomplice had to copy an unfinished upload, or one from a branch that was given up, before it could forward. The copy waited for a clean epoch, which waited for the forwarding. | progress | The copy is judged by the epoch where the blob was found. |
| A write saved in a branch that the admin never heard of was carried only after the issuer's `done`. | delivery | It is carried once the issuer is silenced. |
| An admin gave up a closing whose pages were gone. No later manifest waited, so it never said that it lacked anything. | views | It remembers how far that closing went. |
| One home was out for two quick rotations, and another was then rolled back. Only the second rotation's grants were completed, so a sleeper missed the first and saved in an emptied epoch. | revocation, delivery | The drain completes the grants of every open epoch of its admin. |
| A device's first entry in an epoch was carried and deleted before the drain, so no closing listed its log. A backup brought it back, and no sweep knew the name. | revocation | A carried first entry adds its log to the closings. |
| A blob that the move never knew looked like a restored backup, and the sweep deleted its only copies before a forwarder got to it. | retention | A sweep rescues what it finds unmoved. |
| A device that was leaving stopped at an old pickup whose store was out, and was then revoked. It could no longer list its pickups, and said that it had left. | travel | It destroys all that it can at once, and says if the rest is left to the revoker. |
| A rotation beside a change of home stores went unseen for 30 s: each look happened to ask the new home. | delivery | Every look also asks the former homes, and does not wait long for them. |
| A thief erased a commit, and its issuer, restored from a backup, used the number again. Those who had read the first epoch never looked there again. | views | A number that has grants is skipped. |
| The same for the kit, which remembers nothing. The first recovered admin was known only to the erased commit. | views | The kit keeps its drafts, and puts the commit back. |
| A copy of an admin paused after its draft, and then overwrote the grants of a rotation that its twin had finished. | delivery | It looks for grants first, and drops the draft. |
| A copy overwrote those grants and never committed, so the kit and sleepers found no epoch. | progress | An admin that reads such a grant during the drain rotates again. |
| A clone carried both sides of a fork at a position that readers had passed. If it had read that far, it took its twin's manifests for unsaved ones, and carried nothing. | delivery | It reads its log to the end first, and those count as saved. |
| A put from before a disk was restored landed 27 s late, over the restored device's first saved manifest. Nobody had read that, and a second restore forgot it. | delivery | The first manifest after each start is empty. |
| A reader found a commit on one store, was paused, and copied it to the others after the epoch was emptied. Found by reasoning from the late notes, and then scripted. | revocation | It copies only within two read leases of finding that nothing follows. |
| A sleeping admin's commit landed after a device had been promoted beside it and had finished a revocation. The late epoch did not list that admin, so it contested the branch, and the merge let the revoked device back in. Found by reasoning from the feuds. | revocation | A contested tip's revocations count unless its issuer is revoked. |
| A member's `check --repair` began to sweep a restored store, and was interrupted. Only admins and revokers resumed a sweep, so it showed every revocation as pending for good. Found once the simulator asked every member for its report. | progress | Any device finishes a sweep that it has begun. |
| A revoker read its lost device's word that a link had ended only after the request, and ignored it. The admin had read it in time, so nobody said it again. | progress | The reader fetches that page of the archive, and takes the closer's view. |
| A frozen device trusted no tip's counts of rotations, and a merge dropped those of a tip that it distrusted. A later joiner then looked for an admin's first grant, which it never had. | delivery, revocation | Frozen devices look by every tip's counts. An admin whose count was dropped puts pointers. |
| A frozen device published its view in one side's epoch. The other side never heard of that epoch, and reported `done`. | revocation | Only the admin that decides writes while frozen. |
| An admin was demoted during its rotation, and its commit landed after the others had stopped looking. It handed the branch to its joiners, and nobody deleted it. | revocation | It commits nothing once it knows. Otherwise the branch is given up, and it deletes the commit. |
| A caller that stopped waiting left its manifest queued, and nothing woke the duty that retries. | progress | Giving up wakes it, as failing does. |
| A commit's put failed, its draft was abandoned, and the put landed later. Nobody deleted it, and a revoked device's grant opened it. | revocation | The issuer's next epoch follows any whose commit it has sent. |
| A cloned admin moved content under an epoch whose grants its twin overwrote, and was revoked. The branch was given up with the only copies in it. | retention | Writers that knew the branch copy them out. A read that misses meanwhile waits. |
| An admin woke with its commit on its way, beside an epoch by an admin that it had not heard of. Its merge dropped that epoch's revocations and demotions, and granted the new key to a device whose revocation was done. Found while scripting the hole in the counts. | revocation | Whatever an uncontested tip takes away stays away. |
| On real processes, a put that had timed out in a partition landed 83 s after it was sent, and after its writer's one deletion. | revocation | The writer deletes the name again at doubling intervals, for 16 minutes. |
| An upload was reserved in one tip and put in a concurrent one of less depth, where no move looked for it. | revocation | An unfinished upload may lie in any epoch that its reservation does not follow. |
| An admin enrolled a device, resumed an older draft that did not list it, saved, and went offline. Nobody else held that epoch. | delivery | Grants also go to the devices that have joined since the draft. |
| An admin rewrote a damaged archive while a later closing came in. The rewrite named that closing and could not replace it, so the lost pages stayed, unchecked. | delivery | Only a closing that replaces another counts as following it. |
| After two quick rotations, a pointer overwrote the kit's first grant, which did not show yet. The second never committed, and the kit missed what was saved in the first. | delivery | The kit is given the real grant again, and no pointer. |
| A device that was leaving deleted one share, and another home store went for good. Each retry waited to open the pickup that it had half destroyed. | progress | The device file records that only the last pickup is left. |
| One home store had lost an entry, and the other that held it was out. A revoker that never saw the loss missed the pickup announced after it. | revocation | A cut-off that sees a gap in its target's chain asks every store. With no sign of a gap this stays a limit: asking always would let one outage hold every cut-off up. |
| A copy woke in a later epoch and overwrote its twin's first entry there, which lay beyond the fork. Nobody carried it, and all that followed was lost. | delivery | The copy extends the fork over what it overwrites. |
| Each new epoch restarted a follower's wait for its relay, and its wait before a takeover. Seven rotations in 20 s kept one from ever running out. | delivery | Lanes and waits carry over, and readers also look in the former epochs. |
| A relay's sweep was three scans in a row, each as long as the busiest log's chase. Between sites, with loaded stores, it took 25 s. Found on 18 machines. | delivery | No scan waits for another. |
| A reader waited up to 18 s for a missed digest from a home store behind a partition. Found on 18 machines. | delivery | It asks the others after half a second. |
| "Since now" was judged when the request was stated, which a crash put off by minutes. A thief's later enrolment was spared (seed 770011373). | revocation | The time is fixed when the user asks. |
| A writer gave up a put, finished the upload in a later epoch, and deleted the first try itself. A backup brought that back, and no sweep knew the name (seed 770024383). A move missed it too if the writer was lost. | revocation | Moves and sweeps delete in every epoch between a reservation and its end. |
| A late epoch of the kit still held an admin's demotion. That admin's own branch, after its promotion, counted as left behind, and its last write was lost with it (seed 770020229). | delivery | A demotion that the branch itself follows does not count. |
| A write missed one store, and another was put back from a backup. So was its writer, which read those two and wrote over the last copy (seeds 770044403 and 770077887). | delivery | A disk that knows it is a backup reads its log on every home. Any other asks those that answer. |
| A joiner had no share on a home that was out, and never believed that home's "not found". When another went, it could find no grants (seed 770087327). When one lost its disk, it was locked out. | delivery | Its pickup names only the two homes that were up. |
| A forwarder was lost after it had carried an upload, and before it deleted the old copies. | revocation | An admin that reads the carried manifest deletes them too. |
| A full store's compaction deleted garbage and could not say so. A change of keys then held the drop up, and the versions stayed listed. | retention | The drop is queued first, and only a store that refused loses its copies before it is saved. |
| A reader was paused between its last look for a new epoch and its last look for a blob, which had moved by then. | retention | It asks the epochs in order, S apart, and looks for a new one afterwards. So does a rescuer. |
| A sleeper took a manifest that was waiting beyond a closing for one that the closing lacked, and noted a fork. It then kept a closing that the others had replaced, and inherited pages that they had freed. | delivery | Only applied manifests are witnesses. A closer writes the archive anew if any page of it is freed. |
| Every store was rolled back while a file's author was away. The devices that had the file put nothing back. | delivery | Each device reads back the two logs that grew last, and mends all if one is short. |
| An admin was demoted while its request to revoke waited, stated it as a member, and was promoted again. The target was cut off and never revoked. | progress | A new admin states its open requests again. |
| A link showed a queued deletion, and its keeper was then restored. It never showed the file again. | progress | A keeper saves what is queued before it puts an edition. |
| One home missed an entry, one was rolled back, and the third was out. Its restored author saw no sign of it, and wrote over it. | delivery | A device puts nothing on a home that has not said where its log ends, and begins with a claim. It and the closer read beneath that. Waiting for the home would stop every device that starts in an outage. |
| With one home silent, a single failed put to another left a save, or a reader's copy-back, waiting out a time-out. | delivery | The home that failed is tried again meanwhile. |
| The takeover of a closing waited twice as long for each open epoch. After an outage with many rotations, the second admin waited over an hour for a first that was gone. | progress | Only takeovers double it. |
| A device with two shares began to leave while one store was out, and that store was then destroyed. Its pickup no longer opened, so it could never learn that. | progress | It does not begin unless enough stores answer. |
| The announcement of a pickup missed one store and was lost by another. Nothing showed a gap, and the revoker's quorum was those two. | revocation | It asks every home while it waits out the lease. |
| An admin's grants were never complete, so each rotation replaced all its earlier ones. The kit then never heard of the admin whose closing held the archive. | delivery | Readers also look in the log of each open epoch's issuer. |
| The kit gave no grant to a device that had joined since it read the space. That device never heard of the recovered admin, and went on in a closed epoch. | delivery | The kit reads the missing papers before its ballot, and grants again after. |
| A device that joined one side of a fork looked for the reset under a number that its signer had used on the other side. | delivery | A reset's signer grants again from the fork on. |
| A device that had seen only a reset took its signer for the sponsor of a recovered admin. When that one revoked the signer, the device said for good that no admin was left. | progress | The request spares such an admin by name. |
| Nobody completes the kit's grants. One was left on a single store, and its device took its epoch for abandoned and put a request there. | revocation | A device that finds no sign of life asks each home apart. |
| A joiner read a drop before the log that held the version's successor, and for a while showed neither. | views | Such a drop waits until the device has caught up. It does not wait for all that its compactor saw, since a thief could then date one ahead. |
| The stores were restored between a lender's read of its count and the put, which hid the restore. With the other lender waived, `done` missed its loan. That was 2 of 200 seeds of a script. The guess had been a missed knock, but the counts had been raised. | revocation | The time is put under a second name first, and read back after. A count there raised false alarms beside a running copy. |
| A vandal overwrote the entry before a stolen admin's closing, and the kit took over alone (`both` 2702030337 at `77af2997`). The stores' log showed the closing, its pages and a later save all untouched. A reader had carried the closing under the thief's hidden keys. The kit's device read it there, but it waited for its author's enrolment, which only that archive held. So that device closed the logs without the archive or the save, deleted them, and said `done`. | delivery | A closing that a hidden epoch carries is read at once, if its author could still put it in an open log. It is noted only the first time, so that one whose pages are gone stays given up. The checker was right, and is unchanged. |
| A lender owed another a receipt, which nothing was sending since a request had failed. Its question whether that one still lends gave way to the receipt every time, so it could not resign (`faults --lenders` 2702101483 at `77af2997`). | progress | Only an ask that hands in receipts gives way. |
| In the same run, a device said that a store was unavailable 20 minutes after the last fault. The watch on its own log ends only by failing, so nothing cleared its last failure. No checker looks at warnings. | none | The failure is forgotten once the watch has run for a minute. |

[What a thief can sign](signed-lies.md) has the holes that need a forged record, and
[what a thief can hide](omissions.md) those of the archive.

## Choices

**A move into an epoch that a twin hides.** The rescue needs one staying writer that saw the epoch. A
move could instead keep the old copies until a closing follows the epoch that it puts into. One revocation
would pay nothing, since its epoch has drained. But each rotation during a move would hold its deletions
for another drain, at least 2S + E, so a run of revocations would delay every earlier `done`. That was
not built at first. [A shorter wait was](bugs/final-steps-rest-on-an-entry-that-an-image-overwrites.md).

**A late commit.** Deleting an abandoned epoch's commit is simpler than following it. But the put may land
after the deletion, and a device that had read it would keep a tip that nobody can merge. Following it
costs one more move, and only when the commit had been sent.

**A put from before a restore.** The first fix wrote an empty manifest only when the log showed that the
disk was old. A backup from just before the put shows nothing, and a saved write could still be lost.
So every start that writes more than a view pays one put. A reservation does not serve as that
manifest, since an unfinished upload with no record would outlast a move.

**Hints in an old epoch.** Their writers hold no lease there. The last step of a move could have waited
S + E from the closing and deleted them again. That adds E to each small `done`, and does nothing for a
branch that no admin clears. The note's keys were wrapped already, and all that the seal gave a thief
was who wrote and who was missed. Without it a reader tries its key on up to 64 parts.

**Two ways to find a stray upload.** The holder of a missed closing rescues every upload that may be
only in it, and an admin rescues those that it first learns of from a second closing's pages. Neither
covers the other. The second needs the pages, which a thief can destroy, and an admin online. The first
needs the closing's manifest to be missed, and a concurrent one is not. Comparing the two closings'
heads would serve both, but concurrent closings always differ there, so every upload of their authors
would be copied again. The two share the copying and the deleting.

**Forks.** Three drawn runs in 6,000 diverged after a clone, and 19 in 6,000 failed when every run had
clones. The guess had been an overwritten closing. The traces showed one assumption behind most: that
"I have read up to sequence n" names a set of manifests. It let a reader skip a page that held the
other side, forget a manifest that only an unknown device had carried, and jump over a fork into a
rewritten archive. A digest of each chain would show a difference but not what to send, and a reader
that skips pages cannot compute it. Keeping every manifest's hash for ever grows with each daily view.
So closings name the forks, and a reader looks for one witness of each chain (`state/forks.rs`).

The rest needed no clone. The kit can appoint an admin while another rotation runs, and if that
issuer is then lost, no admin ever holds both epochs. Grants to "any admin" would reach revoked ones
through the warden key. A pointer in the parent epoch would let a stolen admin hold every closing up.
The devices that hold both epochs hand the keys over instead (`logs/rivals.rs`), and the new admin may
merge even when the other branch is the one written in. `forks.rs`, `recovery.rs` and `branches.rs` in
`crates/sim/tests/sim` force each order.

**Deciding a feud.** Keeping only the revocations that both sides made protects bystanders from the
thief's. But a commit holds every earlier key, so it also lets in whomever the honest side put out, and
the kit cannot tell which side that is. A stolen admin can cut bystanders off anyway, so revoking them
costs only what the thief could already inflict. With timing redrawn after the kit's start, the two
failing runs went from 0 of 60 passing to 60 of 60.

**Former home stores.** Requiring their answer for every lease was tried first. It stalled a joiner
with two shares while a retired home was out. The closing needs those stores anyway, so only it waits.

**Reaching a missed device.** Letting only admins that the device knows make up the rotation stalls
`done` while they are away, and for good after a recovery. Making each issuer wait S and rescan
before its commit adds S and a full scan to every rotation. A place under the old epoch's key can be
deleted by any thief. The introduction costs one more get for each look at the grants, and only a
stolen admin or the owner's own device can name it.

**Proving an appointment.** The first plan was to keep each commit's signature on disk and in
welcomes. It fails when the introducing admin never read the erased commit, and walked past it by its
grant: `a_missed_device_hears_an_admin_that_never_read_the_first_of_two_appointments` is that order. An
issuer always has its parents' records, so whatever each commit repeats reaches every later admin.
Repeating whole commits would double the size at each open epoch. An appointment has only the admins
and the counts, and it takes the epoch keys out of the introduction too.

**An archive that only writers have.** A writer could restate it unasked, but readers would have to
take a writer's word for other devices' heads and authorship, and a stolen writer could then hide an
enrolment. Keeping every signed manifest until all admins have read a closing doubles each database
while an admin sleeps, and joiners have none to keep. Promotion needs no new trust or format, and it
costs a manual step after a rare attack.

**The crash was a red herring.** The link's failure was filed as a crash in the middle of `share`. The
narration showed that `share` had failed 1.2 s before the put, on an outage. The crash only kept the
queued record from being saved later.

**Replacing an archive.** Keeping the pages on admins' disks doubles their databases, and a device
that becomes an admin later has none. Restating the database needs only the signed manifests that
bear on membership. Trimming now takes the same path, so ordinary runs exercise it.

**Making room.** Saving the drop before any deletion would be exact, and needs room: a ballast object to delete
first. That fails where a store is over its quota by more than the ballast, and the space would then be stuck
for good, since adding a store takes a put too. So garbage still goes first, from as few stores as will do. If the admin's
disk is then lost too, about once in 30,000 drawn runs, the missing content is the only record of the drop. Having
admins probe for it would cost a pass over the catalogue at each start. So whoever meets it unlists the version. The
price is that `check`, which counts such versions, cannot tell a true loss from this.

**A wrong guess.** A joiner that never caught up looked like one that always asked the same two
stores by bad luck, and rotating its choice changed nothing. The stores' log showed that it had
ranked the third store last on purpose, for lacking its share.

## Open

The [agreed chain](agreed-chain.md) closed the holes that came from admins not agreeing on the next epoch.
These remain. The numbers are those of the five things that [such stores make impossible](limits.md).

| hole | what comes of it | why it stays |
|---|---|---|
| A write is left only on a home that is out, and its restored author has forgotten it. | It shows only once that author runs or the epoch is closed. | 3 |
| An admin demotes the only other at the moment at which that one revokes it. | The revoker has cut its target off when it hears that it is demoted, so the kit is needed. If the stores hide that record for longer than S, the chain forks too, and a device that joins one side misses the other's saves until then. | A loud stop. Each side is what a thief would sign. |
| A device with two shares is leaving, and one of their stores is destroyed in the round trip between its look and its deletions. | It cannot finish. `travel --offline` and a revocation remain. | A loud stop. |
| A thief's rotation makes an admin that lacks the warden key, and no other admin is left. | Its revocations wait, and `status` asks for the kit. | 4. [Checking the key gains nothing](bugs/admin-without-the-warden-key.md). |
| An archive or some papers are destroyed, and one admin is off. | `done` waits until that admin runs or is revoked. | 1. [It may have them](bugs/admins-wait-for-each-other.md). |
| A device joins on a twin's side of a fork. | It is told that it was left behind. | A loud stop. |
| A failed put of an admin's count, from before a restart, lands over a later one while another home is out or destroyed (`faults` 6101000942 at `56d3a667`). | That admin discounts a sound home, and reads no news while the other is away. | A loud stop. [The trace, and the remedy within one run](seeds-after-format-3.md#a-count-that-lands-late). |
| A thief overwrites its call to one lender before the other has read the knock. | That one raises its counts only every five minutes. | A stated limit of waivers. Raising at every call was tried. It disturbed running copies, and a thief can put the old knock back. |
| An admin demotes one that is off, its letters and grants to that one are erased, and the old epoch is emptied. | The demoted admin misses the other side's saves. | A loud stop: [it asks for the kit](bugs/demoted-admin-misses-a-moved-pickup.md). |
| A stolen writer forks its chain, and signs other bytes under one of its random ids. | The file can show either content, and `restore` refuses the id. | [Nothing tells them apart](forged-data.md#proofs). |
| A vandal erases a reader's enrolment, the only admin is lost, and the kit recovers without that reader. A late closing then lists it (`thief --drives` 511 at `b1e1856c`). | It knows no admin that remains, finds its keys out of use, and must join again. | A loud stop. 4 |
| A vandal erases a sponsor's word for a joiner, and the admin that let the joiner in is revoked (`thief --dense` 5210426 at `2b897069`; read from the narration). | The joiner is revoked too, and must join again. The checker has no excuse for that. | A loud stop. 1. It looks just like a stolen admin's accomplice. |
| A vandal destroys the archive, and a member carries the closing of it just before a new admin writes the archive anew (`thief --lenders` 2701910409 at `2b897069`). | The kit's device spends 42 s, S for each epoch, on proving the old pages lost, and sees saves 11 s late. It says so. With the deadline lifted the run passes, after 27 more rotations. | Late only. The new closing does not seem to name the old as replaced, and giving up on pages that may be whole could hide one side of a fork. |
| `both` 7700055, before known epochs were merged with the other changes of format 3. | A copy runs on. | Not traced. |
| A copy that is stopping restarts behind its twin's log, while a home is gone and not declared destroyed (`clones` 9310052 at `bf46b7c4`). | It does not open, and says why, until that is declared on another machine. | A loud stop. [Stopping sooner could lose a saved write](seeds-after-bundles.md#a-copy-that-does-not-open). |
| The checker gives up a copy whose twin has moved its pickup to other homes, though a forward leads on. | A drawn run can miss a failure to follow one. | [Not mended yet](seeds-after-bundles.md#left-open). |
| A vandal spoils every blob in a space with a lender, while its revoker is offline (`both --lenders` 2701950103 at `2b897069`). | `done` has not come after 1,000 s. Each admin takes what the vandal left for a restored backup, and each sweep asks for new keys, 33 times in all. A sweep that finds a blob lost spends S on every epoch, 110 s by the end. | Pending, and never falsely done. At `fbecdccc` that seed ends, six minutes after the last fault and in its 30th epoch. Nothing was changed for it, and whether the earlier run would have ended is not known. |
| A vandal spoils blobs in a space with a store for content only, 60 s stale, and the kit takes over (`both --lenders` 9130068, alike at `fbecdccc` and `30f55a87`). | `done` takes half an hour. Each look for a lost blob spends that store's bound on every epoch, and each sweep looks three times. With the deadline lifted the run passes. | Late only. Those waits prove a blob lost before its names are deleted. |
| A writer revokes its owner's admin as lost since before that let in every admin that is left (`faults` 2702002778 at `77af2997`). The thief of any device of that owner can forge such a request (`both --lenders` 2701950079; `thief` 2702010240 ends alike). | An admin that revokes it too says `done`. Every other device stays at `cut off`. It asks for an admin's `revoke`, and does not say that only the kit's device will do. | A stated limit: each could be the thief's accomplice (`accomplice-vouches-for-itself`). `traced.rs` pins it, and that the kit ends it. The simulated user does not take the kit, since no status asks for that. |
| A vandal erases a log entry, and every device that had read it is lost. | **The kit's device lacks the rest of that log, and may not say so.** If a closing lies there, it lacks the archive too, and all that follows from it. A gap in a revoked device's chain raises no warning. | 1. `traced.rs` pins it. The spare of a closing is refused behind a gap. Taking it would help against a careless vandal only, who can name the spare too. Not tried. |
| Runs with thieves on builds that were not kept: [ten while bundles were built](bundles.md), and [two while holds were](shorter-waits.md#what-is-left). | Among them are wrong bytes, heads that differ, a false `cut off` and revocations that do not end. | Not traced. |

[The runs at `c26adba8`](seeds-after-bundles.md#at-c26adba8) add ten more.

A search for those untraced wrong answers found none in these 7,200 runs. Each is a first run, and the two that failed are in the table. A false answer that
was reported for `--drives` 59 has no record of its build. That seed passes at `2b897069` against each threat, with and without `--lenders` and `--dense`.

| build | seeds |
|---|---|
| `b1e1856c` | `--drives` 0..600; `faults --drives --lenders` 0..300; `both` 5100000..5100500; `both --lenders --drives` 5110000..5110300; `--dense` 5120000..5120600 |
| `2b897069` | `faults --dense --drives` 5200000..5200500; `thief --dense` 5210000..5210600; `both --lenders` 5220000..5221000 |
| the change of `0a09ab33`, before its last rebase | `clones --dense --lenders` 5300000..5300600; `both --dense` 5310000..5310600; `faults --dense --lenders` 5320000..5320600; `clones` 5330000..5331000 |

After the last three fixes above, 899 of 900 first runs passed: `both` 9100000..9100300, `thief` 9110000..9110300, `faults --lenders` 9120000..9120150 and
`both --lenders` 9130000..9130150. The other is in the table.

An earlier attempt at the joiner with two shares, on a branch (03c0ed4, 54decf1), was never merged and is lost.

## Left as limits

`docs/design/security.md` has them, under the five things that such stores make impossible, and
`crates/sim/src/promises` has the checkers' excuses. One more is not about safety: a removed home store
that could not be [cleared](bugs/removed-home-holds-every-done.md) holds `done` up until it is declared destroyed, since a store that is off for good looks like one that is out.
