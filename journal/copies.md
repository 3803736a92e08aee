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
