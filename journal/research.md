# The research behind the design

The question was narrow. A laptop is taken, and it has fetched only part of a shared folder. The
stores can put, get and delete, and check nothing else. What stops the thief from fetching the rest?

A model did this reading, through a text archive. The list at the end says how much of each source
was opened. Figures from other projects are theirs, and were not reproduced.

## Rotating keys is not enough

Most encrypted file systems revoke lazily. Plutus re-encrypts a file only when it next changes, and
accepts that a revoked reader can still read the others: they could have copied them anyway [1]. For
a stolen laptop that argument fails, since the point is what it had *not* copied. restic states the
alternative plainly: once a key has leaked, only re-encrypting the whole repository helps [2].

Peergos puts a secret token in front of every block, and changes the tokens on revocation [3]. That
needs a server that checks them. With a dumb store, the only token available is the object's name.

**Taken:** names are secrets, derived from the epoch key, and a revocation ends by moving old data to
new names. That takes as long as the data is large, so something faster has to come first.

## A disk that needs a remote secret

Keypad encrypts files locally and keeps their keys on a server, so an owner can block access after a
loss even if the device never comes online [4]. Keybase masks each device's local key with a value
held by its server, but a logged-in client caches the result on disk, which bypasses the mask [5].

The storage prototype of Polymorph is the closest relative, and uses the same three-verb store [6].
It derives names by HMAC from per-epoch name keys, gives each recipient a pickup object, and never
writes what the pickup yields to disk. Its test resurrects a cracked disk image before and after the
pickup is deleted. It lists relocation, garbage collection and credential rotation as not built, and
runs against one local server.

**Taken:** the pickup, and the test in both directions: `cranny-lab crack` must succeed before a
revocation, or its failure afterwards means nothing.

**Added:** the pickup also holds the key to the local database, so that a real client can keep an
index. It is split over three stores, so that one outage blocks neither work nor a cut-off. Keys in
memory outlive the pickup, so there are two states with two promises, `cut off` and `done`.

**The price:** a device that starts offline cannot open its database.

## Deleting is not always erasing

In a versioned S3 bucket, a delete only adds a marker, and removing the marker brings the object
back [7]. A credential that can list makes secret names worthless.

**Taken:** each store is probed when it is added. Where a credential can list or undelete, the state
that depends on it waits until that credential is cancelled.

## Ordering a revocation against the revoked device's writes

Keybase found that a signature and the revocation of its key can cross, so that no client can prove
which came first. Its server grants a lease of about a minute during which the doomed key signs
nothing [8]. Cranny has no such server.

p2panda resolves concurrent membership changes without one. When two managers remove each other, both
removals stand [9]. Applied here, a thief with an admin's laptop could remove whoever revokes it.

**Taken:** leases, held by the clients themselves and measured on their own clocks. An epoch closes
only after every lease on it has run out, and the closing records which manifests count. Two admins
that revoke each other are both distrusted until a third, or the recovery kit, decides.

## A key tree buys little

MLS changes a group key with a logarithmic number of encryptions when its tree is full. In OpenMLS's
benchmarks, a tree whose members have only joined needs one encryption for each: 299 for 300
members, against 9 [10]. A space in which most devices only read, or sleep for weeks, is near that
worst case. MLS also wants one agreed order of commits, which stores without compare-and-swap cannot
give.

**Taken:** a fresh random key for each epoch, wrapped once for each device. Epochs may fork, and are
merged by another rotation.

## What a hostile store can do

SUNDR shows the best that clients of an untrusted server can get without talking to each other: the
server can hide one user's changes from another, and can do little else [11].

Deployed systems fall well short of that. Researchers at ETH Zurich attacked five encrypted storage
services from the server's side. Among other things they planted files, changed names and metadata,
and handed clients keys of the server's choosing [12].

**Taken:** every object is authenticated and bound to its name, every key that arrives is signed, and
a device's view of another's chain never goes back. Withholding is stated as a limit. Each class of
attack has a test; [the security page](../docs/design/security.md) lists them.

Truong and others showed that the lengths of content-defined chunks identify files, and broke the
keyed chunkers of Borg, restic, Tarsnap, Bupstash and Duplicacy [13].

**Taken:** a store never sees a chunk. Chunks are concatenated and cut again into blobs of a fixed
size, and the last blob is padded.

## Collecting garbage without a lock

restic takes an exclusive lock, which others treat as stale after 30 minutes [2]. Kopia waits: content
must be 24 hours old, and two collections must be 4 hours apart [14]. Duplicacy needs no lock, but
by default ignores a client that has been silent for 7 days, and can delete a chunk that an unknown
client's first backup has just reused [15]. All three trust time, and all three list the store.

**Taken:** restic's habit of deriving the order of writes and deletes from stated invariants. Age
alone never makes something garbage: every unrevoked device must have said that it saw the version
superseded. The roster names every client, so none is unknown. Uploads are recorded before they are
made, since without listing an unrecorded object can never be found.

## Sources

Repositories are on github.com.

| | source | opened |
|---|---|---|
| 1 | Kallahalla and others, *Plutus*, FAST 2003, [the threat model](https://www.usenix.org/legacy/publications/library/proceedings/fast03/tech/full_papers/kallahalla/kallahalla_html/node5.html) and [lazy revocation](https://www.usenix.org/legacy/publications/library/proceedings/fast03/tech/full_papers/kallahalla/kallahalla_html/node12.html) | excerpts |
| 2 | restic/restic, `doc/design.rst` | from locks to the end |
| 3 | Peergos/book, `src/security/bats.md` | whole |
| 4 | Geambasu and others, [*Keypad*](http://www.osti.gov/eprints/topicpages/documents/record/218/1417087.html), 2011 | abstract |
| 5 | keybase/book-content, `D-docs/08-crypto/02-local-key-security.md` | whole |
| 6 | polymorph-components/polymorph-apps, `spikes/storage/README.md` at 297aab0 | whole |
| 7 | Amazon S3 user guide, [delete markers](https://docs.aws.amazon.com/AmazonS3/latest/userguide/DeleteMarker.html) and [managing them](https://docs.amazonaws.cn/en_us/AmazonS3/latest/userguide/ManagingDelMarkers.md) | excerpts |
| 8 | keybase/book-content, `D-docs/03-teams/08-downgrade-leases.md` | whole |
| 9 | p2panda/p2panda, `p2panda-auth/README.md` | whole |
| 10 | openmls/blog, `content/posts/2021-05-18-openmls-first-benchmarks.md` | text, not charts |
| 11 | [NYU technical report TR2002-826](http://cs.nyu.edu/csweb/Research/TechReports/TR2002-826/TR2002-826.html), and [MIT's notes on SUNDR](https://pdos.csail.mit.edu/6.824/papers/sundr-faq.txt) | abstract; excerpt |
| 12 | [Kaspersky's account](https://kaspersky.com.au/blog/broken-sync-pcloud-tresorit-seafile-nextcloud-mega-icedrive/34460) of the study | excerpt; not the paper |
| 13 | Truong, [*Breaking and Fixing Content-Defined Chunking*](https://blog.ktruong.dev/breaking-cdc) | the post's opening; not the paper |
| 14 | kopia/kopia, `repo/maintenance/maintenance_safety.go` | whole |
| 15 | gilbertchen/duplicacy, [on infrequent backups](https://github.com/gilbertchen/duplicacy/issues/324) and [on unsafe pruning](https://github.com/gilbertchen/duplicacy/issues/377) | excerpts |
