# What a restore forgets

Stores that go back to a backup hold what they would if nothing had happened since. Only a witness can tell: a device, a store that was out, or the user.
Each part below is about reaching one.

## Saves that only a lost closing held

A writer restated its own records, and an admin that went back with the stores had nobody to restate hers. Three triggers were considered for comparing all authors.

| trigger | verdict |
|---|---|
| The lost closing takes some chain further than the new one. | Wrong. The restored admin uses her numbers again, and soon passes them. |
| Some chain has forked. | Not always noticed, since a page that seems covered is not read. |
| The new closing does not continue the old. | Chosen. A sleeper that skipped a rewrite matches too, and reads the archive twice in place of once. |

A version's id names its author, so nobody else can state it. A colleague gives it a successor with the same content. One parent is not enough: after two lost
edits the restored admin still sees the first text as live, and would get a conflict copy. So the successor names every lost forebear and their parents. Deletions and
renames go the same way. A reader, or a writer without the bytes, counts the file as lost until another device has published it.

If the *standing* closing lacks pages, everything looks lost, and each writer would upload the whole space. That case is left to the admins.

## A forgotten revocation of an admin

A void fork's word cannot be obeyed, since a thief could sign the same. It can raise a question, which pauses that admin's saves.

The witness was the harder part. Revoking an admin makes every device move its pickup, so a backup from before shuts out all who know.

| option | verdict |
|---|---|
| Keep the earlier anchor on disk, and fall back to it. | The first plan, and wrong. The pickup moves *because* that admin could copy the old sealed shares. With the old key still on the disk, a later theft of it would beat its cut-off. |
| Keep that anchor under a secret object that the move deletes, and a restore brings back. | Sound, and the device would not have to join again. It needs a new object for every pickup, and gives nothing where a store can undelete. Not built. |
| Keep a sealed *testimony* for each recent pickup, and put it when shut out. | Chosen. It opens nothing. |

A testimony holds the admin's signed records under the device's signature, so neither a writer nor a revoked admin's thief can make one alone.
It costs an admin one more quorum read for each device at each `sync`, or hourly. With no witness left, only the user knows, so `recover` asks about each other admin.

## A missed pickup

Earlier notes said that only waiting for every home could tell. The cause was the order: shares, then their announcement, so a backup could hold the one
without the other. Now the announcement is on every home first. A revoker may then delete the new names *before* they are put, so the device waits S after
the puts and fetches its old pickup afresh. A lease would not do, since it may be L older. A move takes S longer, and no save waits for it.

The old test erased single log entries and kept later shares, which no backup does. The new one takes a backup every 5 ms, and restores the first that has the share.

## A second recovery

Waiting for every home would make the last resort depend on a minority, so `recover` asks. A script cannot be asked, and a user can be wrong. So the kit also
leaves the new device the name and hash of its own first grant, and that device asks the missed home before it closes anything. Giving it the kit's mailbox
instead would have let its thief read every later recovery. It cannot open what it finds, so it stops and asks for the kit.

Two guesses were wrong. The reset that ends this can go on from the *shorter* side, so it is known by its epoch's depth and not by its place in the chain. And the
kit learns the earlier admin's keys only as it commits, so it must put its grants once more.

## A silent recovery

In a replay, `recover` printed nothing for six minutes. It ran a whole `sync` for a pending revocation, and that went on to refill a wiped store beside the
daemon, each asking for the same blobs. It now prints first and runs only the admin's duties, and one pass at a time makes missing copies.

## Finer rules of forks

[The design](../docs/design/chain.md) has the main path. These details were moved from that page.

Agreement gives one line unless an admin is stolen or copied, is revoked during its ballot, or a store
loses data while another is out. A stolen admin can also show one device an epoch that nobody else knows.
So before a device first puts anything in an epoch, even a hint, it puts a *report* of that epoch to each admin, and tries the homes of its pickup too. It listens to a
removed admin until it has.

A save is confirmed within a lease that saw no grant of the closer's, and after its report. So either the
device sees the closer's chain, or the closer finds its report when the drain ends (I5).

A report holds its epoch's key. If that epoch's commit is gone, the closer waits for the device, unless it is revoked. Then, or if the
report was to the kit, the closer reads that epoch's logs, carries what they hold, and deletes every name of it before it closes.
An admin does the same with every other epoch that it knows of and that is on no chain, as after a `Close` has made a fork void. Its `done` waits for that.

A device follows the one chain that covers all that it has heard of, and keeps its own revocations (I2).
A chain covers its prefixes, the records that a reset of its own supersedes, and a fork by an admin that it
has removed and then closed. With no such chain the device saves nothing (I7), and reports its side. It keeps each rival
on its disk until a chain covers it, whatever the stores lose.

Stores that go back to a backup may forget an epoch, and its issuer may go back with them and use its number again. So a
device that misses its epoch's marker reads its own grant. If that is gone or leads elsewhere, it reads its last 32 grants for
a rival, puts back the commit, reports to every admin, and rings the other epochs' bells. An admin reads the reports at each
`sync`, hourly and after such a ring, and takes up any epoch that has no marker. Its own manifests of that time show no copy.
It also takes up one that has a marker, if it had signed part of that chain itself. With two homes, it asks each for its own next grant before it first writes.

A device reports on a store that was once the only home too, if that lacks the marker, and to the admins that the kit has let in on a rival chain. If its fork
is void and only revoked admins signed it, an admin revokes the devices that the fork put out, other than admins, so that the device can follow.

An admin that such a fork put out is *questioned*: the admin that hears of it saves no file until its user revokes that one or keeps it. A device whose pickup
the stores have forgotten can make no report. So its disk keeps a sealed *testimony* for each of its last eight pickups: the chain's latest 8 kB of records that revoke,
under its own signature. It puts these if its pickup is lost and an earlier one shows. Admins read them with the reports, and question every device that they name.

A device that is no admin compares the archive with all that it knows whenever a closing does not continue the one before. It says again what was lost of
its own manifests, and signs empty ones under their numbers. A writer gives each other live version that is in no page and no log a [repack](../docs/design/compaction.md), which also
supersedes that version's lost forebears and their parents. Until then the file counts as lost. The device then does without the closing whose pages are gone.
