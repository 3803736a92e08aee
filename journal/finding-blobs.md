# Finding every blob again with no listing

## The problem

`done` means that every old name is deleted. That includes uploads that crashed, copies that an
outage pushed onto another store, and whatever a restored backup brings back. No store will list
them. The counts below are arithmetic, not measurements.

## Uploads

Recording each upload before making it doubles the manifests, and adds a round trip to every save.
Deriving upload ids from a counter needs no record, but a restored disk would reuse an id, and a late
put could then overwrite new content. So ids are random and recorded, and a running device records
its next small upload in the manifest of its last. Only its first save after a start pays twice.

Making the writer start again after a rotation would be simpler than carrying unfinished uploads.
With a revocation every few minutes, a large upload would never finish. The move carries whatever a
reservation names.

## Stand-in stores

| option | deletions for one blob, 100 stores |
|---|---|
| Move down the order as far as needed | 100 |
| Record where each copy went | 3, but a timed-out put is in no record and may land |
| Two stand-ins, fixed by the hash | 5 |

With two stand-ins a write is queued if four of a blob's five stores are out. That was judged
acceptable, since it is never lost.

## Restored stores

A ledger of every deleted name would grow without end, and checking it costs a get for each. The
names can be derived again from the uploads, so only the trigger is needed: one marker for each
epoch on each store, deleted last. The same marker, missing from a live epoch, shows a wiped store.
