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
