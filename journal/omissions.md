# What a thief can keep out of the archive

## The problem

The agreed chain says who is in. It does not say what the archive holds, and that still rested on the
closer's word. Sweeps against a thief, and the list of open holes, gave these. Each has a script in
`crates/sim/tests/sim/forgeries/archives.rs` or `clones.rs` that fails without its fix.

| hole | promise | fix |
|---|---|---|
| A stolen admin called an epoch empty while writes lay in it. The honest admin measured those logs and deleted them unread, and the blobs stayed after `done`. | revocation, delivery | The closer reads on in every log that it did not drain itself. |
| Its closing claimed manifests that its pages lacked. Their authors forgot them, and nobody else ever got them. | delivery | After an admin's revocation, writers and admins compare the archive with what they hold. |
| It dropped a version and kept the one before. A rewritten archive showed that one as live. | views | The rewrite names a successor that is dropped before it arrives. |
| An enrolment was erased, and an admin had the papers only from a letter. Joiners could check neither that device's manifests nor a closing that it carried. | delivery | The closing brings the papers. A closing's author is also known as a signer of the chain. |
| Such papers reached the kit only in its last look, after its grants. Their device never heard of the new admin. | delivery | The kit grants again. |
| A version under another device's id counted for a reader that had not met that device yet. | views | In format 2, an id must name its signer. |
| A thief used its device's id for a second document at the same path, and `restore` chose that. | retention | The earlier of the two is restored. |
| Entries beyond an erased one were carried before the closing, and no job knew their names. | revocation | A carried manifest tells how far its log went. |
| A copy that had stopped left for a journey, kept its earlier pickups, and said that they were destroyed. | travel | It opens its database all the same. With no pickup left it says that it cannot tell. |
| The kit waited for an admin to write a destroyed archive anew, and that admin was the one to revoke. | progress | The device that it lets in waits in its place. |
| A demoted copy carried a queued edit under a number that it had used since. Readers refused it, and the copy said that it was saved. | delivery | It stops, with the edit unsaved. |
| A copy met its twin's entry while it wrote a closing, and waited for its own lock. | progress | That put fails, and is made outside the lock. |
| A member doubted a cancellation once the admin that had recorded it was revoked, and never looked. The script is in `credentials.rs`. | progress | It tries the credential itself. |
| A thief reserved its device's unfinished upload again with fewer blobs, so the move missed the rest. | `done` | A reservation only grows. |
| An epoch that was called empty kept its marker on a store that is not a home. | `done` | The sweep asks for markers too. |
| A copy that had met its twin said `cut off`, and the twin's side of the log named one more pickup. | `cut off` | It stops instead. |

## Options for a closing that lies

| option | why not |
|---|---|
| Each author reads the pages that cover it before it forgets a manifest. | Every writer would fetch up to a megabyte at every closing, honest or not. |
| Each author keeps its manifests until the closer is beyond doubt. | That day never comes, and an importer's database doubles. |
| The closing carries a digest of each chain. | The thief signs the true digest over false pages. |
| Compare only if the revoked admin signed a closing that this device read. | A sleeper reads only later closings, which inherit the pages and the heads. |

So each admin's revocation costs every writer one reading of its own pages, after `done` and spread over
2 s for each device. The comparison ends before the rewrite begins. At first a failed rewrite began it again,
each time with a later fork, and an admin forwarded and rewrote without end.

## What follows from the stores

| open hole | why it stays | limit |
|---|---|---|
| A stolen admin that nobody has revoked yet says that another's move is finished. [Its revocation withdraws that `done`](bugs/lost-helpers-word-keeps-done.md). | Its keys open all that the other's did, and can put it back after any check. Asking for the marker or for a closing would catch only this simulator's thief, who changes one thing at a time. | 1 |
| A revoked admin's keys sign a manifest, and a stolen writer carries it. | It looks like one that was erased, and refusing those loses saved writes. The writer could delete the document and its blobs anyway. | 1 |
| A demoted writer passes changes off as queued ones. | The same. `undo` takes them back. | 1 |
| A thief finishes its device's upload with fewer blobs than it holds. No seed has drawn it. | Those blobs are its own device's, in no saved version, and it could put them back after any sweep. | 1 |
| Papers that no remaining device has. | Nothing can name that device's grants or its pickup. It stops and says so. | 1 |
| A stolen admin eases a store's terms before another admin joins. | Powers to list and undelete are tried again. A bound that is too low is a store that is staler than declared. | 3 |
| It moves one device to other homes, twice. | Reporting on every former home was drafted. The thief declares them destroyed, and a device that still waited for those would stall after every honest loss. | 3, 4 |

**A commit that lands after `done`** cannot make it false. Its record was decided first, so the closer either
has it in its chain, and has emptied that epoch, or has met it as a rival or cut its signer off. A device that
finds the commit finds the closer's grant in the same look, and saves nothing under it. The object itself is
a put that was on its way, and holds only keys that open nothing any more. This is reasoning, and no seed has
shown otherwise. It is [looked for all the same](bugs/late-put-stays-after-done.md).

## Wrong guesses

Both false `done` of the sweep before were the checker's. A forged epoch had given a store another id or
address, and the checker looked for the thief's own put on the store that the id named.

## Finer rules of closings

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

Only the issuer of an epoch closes those below it, since only it knows that every device has a grant that
no thief can erase. Another admin takes over by a rotation of its own, or as its [heir](../docs/design/revocation.md#taking-over). After a rotation that moves nothing, a `sync` closes
only if every home takes a trial put, and takes over only five minutes after it first found the epochs open.

1. Make sure that every home store has the commit, the grants and this admin's letters. It asks for any letter that they have not all acknowledged within a minute. A full one that the space
   is leaving does without, if the others make a quorum.
2. Wait S for the commit to show. Then wait until no put can be sent, which is P, and until the last saved
   one shows, which is P/4 + S (I4). That makes 7 s at S = 3 s. A revoked device that got no grant saves until it is cut off, so also wait for that, and S more.
3. Read the older epochs' logs and every admin's mailbox on every home store. After an admin's
   revocation, read every device's report too. A rival chain ends the drain (I7). An unanswered vote for a
   rotation is one only if its signer has put this admin's grant, since no commit is put beside a rival's.
   A revoked admin's vote to admit an unknown device is one too.
4. Archive the manifests in pages, stored like content, and publish the **closing** (I5).

A closing adds pages to those of the closings before it. Each page says which sequences it holds, so
a returning device reads only what it lacks. Enrolments, tickets, revocations and links keep their
authors' signatures. Concurrent closings merge by union. An admin that reads two checks the whole
archive, since the one may keep pages that the other replaced as lost. A closer that finds any page
freed writes the archive anew.

A device keeps each manifest until a closing holds it. If a closing lacks one, the device copies its
blobs to the new epoch and carries it in its own log. If the blobs are gone, and its own files do not
hold them, a writer also brings back the version before it. If what it carries is itself a closing, it does the same for the uploads
that only that closing recorded, and an admin writes the archive anew if any of it is gone.
The new epoch need not be clean, since that manifest may be what tells the admins of a revocation.
Above 32 devices a carrier first reads only the admins' logs and the author's, and lets its turn pass while its
own news is over 15 s old. An admin whose next closing waits for that takes no turn, and goes at once.

A closing whose pages are gone is waited for while another admin could write it anew. An admin that lacks it, or a device's papers, tells each other admin in a *lack*, and
goes on without once all have said the same. It publishes the papers that another lacks. A device whose chain does not follow the closing goes on at once. A device says so when it
has lacked for five minutes what such a closing held, or what other manifests wait for.

A stolen admin can close an epoch without a drain, call it empty, or leave manifests out of its pages. So
after an admin's revocation:

- The closer first reads on in the logs of every epoch that it did not drain itself, and takes what it finds
  for manifests that a closing missed. Only devices that are not closed out yet are heard.
- Once the move is over, each writer reads the pages that cover it, and says again what they lack of its own.
- Each admin reads the whole archive. If that lacks anything that it holds, it writes the archive anew, and
  names those chains as forked so that every device reads them again.

An admin that has a device's papers only from a letter publishes them with its closing, or after another's.
The chain names them by hash, so they need nobody's word.

A job knows only what its closing held. An admin that reads a second closing of an epoch therefore
copies out the uploads that are new to it, and deletes the log entries that only one of the two counts.
