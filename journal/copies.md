# Two copies of one device

## The problem

A home directory was copied, and each copy saved one file. One file was in no store afterwards, and all
five devices said `in-sync`. Both copies had put the same three positions of one log. Each read its entries
back once, S + 1 s after the put and only while it ran, and looked before a put only after 30 s without news.
With both copies busy, three of 27 saved writes were lost although both stopped: each published its side
of the fork once, at the same position.

## Options

| option | why not, or what it costs |
|---|---|
| Refuse a home that is not where it was | A copy, a move and a restored backup look the same. Only one of the three is wrong. |
| A separate object that names the holder | The cleanest lock, since claiming it overwrites no entry. It is a new kind of stored object. |
| Claim the log at every start | Each `sync` would wait 2S + 3 s. |
| Claim it, and let the other copy's news find the claim | Nothing is added to a save, but the claim must wait out 30 s of news. |
| **Look before each put, and claim only a disk that may be a copy** | Two gets for a save that follows 2 s of quiet. They overlap its upload. |

## What was chosen

The last to write keeps the log. A disk may be a copy if its lock file's inode or the boot id has changed,
or if it finds manifests of its own that it does not remember. The boot id costs one wait after each boot,
and is the only sign of a whole disk's image that needs no privilege.

An image of a running machine shows no sign at all. For that, the list of entries to read back is durable,
the reading waits until a twin's put must show, and a copy that stops first sees its side of the fork stay.

## Wrong guesses

- The claim was first an empty manifest. Signatures are deterministic, so two copies that claimed in the
  same second wrote the same bytes and both won. It now holds a random id.
- For the same reason, finding its own entry at a position does not tell a device that no twin has gone on.
- A longer wait before reading back would have stopped restored disks more often, for a put of their earlier
  life. A stranger at a run's first position now only makes the disk claim its log again.

## The seat

The claim above was itself an entry, so it could overwrite the original's last save. The separate object is now built (`logs/seat.rs`).

A disk that may be a copy puts a *mark*, a number higher than any that it finds, and waits 2S + 3 s. A put counts only if a look that was
sent at most 3 s before its acknowledgement found no other mark. So either the original sees the mark, or its entry shows by the end of the wait.
Ledger entries go by the same lease.

| choice | why |
|---|---|
| A foreign mark suspends a device, and only an entry in the log stops it. | A store that was out may hold a mark of an earlier life. That must cost a wait, and not the device. |
| The loser waits two to four times as long as the winner needs. | Otherwise two copies take the seat from each other for ever. Three did, until each waited again for any newer mark. |
| The claim stays, but is not read back. | An earlier release knows only claims. A second wait would double the delay after each boot. |
| Only a disk that may be a copy puts a mark. | Otherwise each `sync` waits 2S + 3 s. |

**What is left.** An image of a running machine has the same boot, files and memory as its original, so each holds the seat. Two such
processes send the same requests and get the same answers until their puts cross. Only waiting S after *every* put, to read it back,
could tell them apart before "saved" is said, and even that fails for a put that lands late. `limit_an_image…` in
`crates/sim/tests/sim/seats.rs` shows it. An original that runs an earlier release looks for no mark either.

## Finer rules

[The design page](../docs/design/documents.md) gives the normal path, and leaves these out. They describe format 4.

After each start a device waits S and reads its own log to the end before it writes, since its disk
may be a restored backup. One that finds later entries of its own waits for every home store. If those follow a gap that nobody fills in five minutes,
it signs empty manifests under the lost numbers, which is a [fork](../docs/design/documents.md#forks). Its first manifest is empty, or holds only a view, because a put that
the disk has forgotten may still land there. Until a home store has said where the log ends, the device puts no
entry there, and its first manifest is a *claim*: a view that no copy can repeat. Once that store is back, the
device reads what it holds in those places, and so does the admin that closes the epoch.

Of two copies of a disk, the one that takes the *seat* last keeps the log:

- A device puts only within 2 s of finding its next position empty. If a copy has continued its log, it
  stops without overwriting it. If its news is older than S + 10 s, a first save in an epoch also reads its older logs and the closings,
  and so does a queue that it carries there. It looks at that position before it puts a blob in its spare reservation, too.
- A disk that may be a copy first puts a *mark*, a number above any that it finds there. It waits 2S + 3 s, reads its log to the end, and writes
  only if the mark has stayed. Its first entry is a claim. It may be a copy after a boot, after a suspend or a jump of the clock of over 1 s, if its files are not the ones that it
  last used, or if it finds manifests of its own that it has forgotten.
- A log or ledger entry counts only if a look that was sent at most 3 s before its acknowledgement finds no other mark. A device that finds one
  leaves that copy two to four times 2S + 3 s to show itself in the log, and otherwise takes the seat back.
- What it had queued then counts as saved only once it has read the news. A file whose content the copy may have let go of
  first gets a [repack](../docs/design/compaction.md) from the device's folder. It deletes no entry of an older epoch until that is closed.
- Each saved entry is read back after 2S + 3 s, in a later run if need be. One that was overwritten
  is published again, with the other side of the fork. One that is gone is put again, after any that are gone before it.
  Until then the device keeps a blob that it saved in its spare. A link's first edition, a departure and the drop of what that entry superseded wait for it.
- Once a device has read its log, a manifest under its keys that it did not write shows a running copy, unless it is older than that reading and lies in an epoch that
  was unknown then. It publishes both sides of any fork, sees that they stay, stops, and keeps its files. An admin first signs a reset if a fork of the chain is in the way.
- Two copies of an admin can put two epochs under one grant. So a device reads its grant again while older epochs stay open. An admin's move deletes nothing in its own epoch's first
  2S + P, unless that has drained, and then reads its grant back.

### Forks

A sequence number stands for every manifest up to it only until a clone forks the chain. Both sides
then count, and each device keeps the highest sequence at which it knows a chain to have forked.

- A device carries each manifest that it holds of that chain, up to the fork, unless a device that
  all others know already has. For a joiner's papers, that is never a device of the joiner's epoch or a later one whose sponsors have forked. It forgets one only when a closing includes the carrier.
- A reader reads the last entry of each log once more, 2S + 3 s or longer after it first saw it: 16 logs at each `sync`, or each half minute. It does so again every four hours, when the bell
  rings with no news, and in `sync` at pauses that grow to that.
- An entry counts although a closing covers its sequence, if that closing did not read as far in its log. The chain has then forked.
- A reader carries the lost end of a log whose fork no closing holds yet, and does not put it back.
- A clone can overwrite a closing's log entry, so that has a spare copy. While an epoch awaits
  its closing, a reader looks there at each `sync`, as a watch ends, and when history is missing.
- A closing lists the forks that its author knows, and its readers take them over.
- A reader skips a page only if the closing's heads are manifests that it holds, or the page lies
  before its own head. Where the closing goes further, the archive must hold the reader's head, or
  after a rewrite its latest version or membership fact. Otherwise the chain has forked.
