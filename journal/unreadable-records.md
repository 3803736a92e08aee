# Records that do not open

`Reach::find` took bytes that did not open for absence, so that a thief's garbage could stop nothing. A proxy makes such bytes out of sound records, and then absence is a wrong answer.
[The design](../docs/design/unreadable.md) has the rules that replaced this. These were the choices.

| option | why not, or what it costs |
|---|---|
| Always an outage | One put of seven bytes by a thief stops every save or closing for good. |
| A trial as large as the answer | A proxy's page has 54 bytes, and stood for an entry of over 256 KiB. |
| A trial of 64 MiB for every record | Each reader would move 192 MiB per store for a rotten bit, or for a put that was cut short. |
| A third outcome that each of some 45 callers handles | Each could get it wrong. Now none is handed unproved absence unless it asks for that, by `Stakes` or `without_trials`. |
| **A trial whose size follows what rests on the answer** | Chosen. Everyday reading can miss an entry of over 1 MiB behind a proxy that passes 1 MiB. A closing cannot. |

- **An answer with a sealed object's first byte and exact length gets a trial of twice its length.** Sealed lengths are 38 more than a number with four significant bits, so no page and no round cut has one.
- **A finding covers other garbage under that name for a minute.** A look for grants that waits for a trial outlasts the lease that it was to give. A thief who changed the garbage each second would stop all saves.
- **A cut-off waits for no trial,** and reads as it did before. If the shared look for grants is held up, it makes its own, which gives no lease.
- **A share's trial has no lease to rest on.** The first version simply ran, and seed 9 with `--proxies` had a device download its trial object after its cut-off.
  Now each request follows a reading in which a quorum serves something under the shares' names.

**Cost.** Nothing while every answer opens. Garbage costs each device one put and two downloads per store and run, and up to S before its first save. A closing that meets shapeless garbage moves 192 MiB per store.

**Not done.** Where the stores refuse the trial, the message asks for room, and no option lets the user do without it.

**Still open.** In everyday reading, an entry that can get no trial counts as absent, so [`sync` can miss it](../tests/cases/stores/sync-behind-a-proxy-misses-a-save-on-a-full-store.py).
To fail there instead would let one entry that a full store has cut short stop every reader, and the compaction that makes room.
