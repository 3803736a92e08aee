# lost-put-holds-a-save

**Found by.** The tester of the core under load, a model. Its checker saw one file stay queued for 40 s after an outage.

**How it showed.** The way to the stores falls silent for three seconds, just as a file of 900 kB goes up. The file is
saved 52 s after the stores are back, although they answer every other request at once. The same happens if one store of
three swallows the put while another refuses it briefly. `status` shows the file as queued, with no cause. The promises
allow 30 s, and `docs/guide/stores.md` says that a request fails after about 20 s without progress.

**Cause.** `Meter::stalled` in `crates/store/src/http/connection.rs` gives a put 20 s, and a second more for each 16 kB
of its first 512, so up to 52 s. Meanwhile `Spread::until_stored` in `crates/engine/src/blobs/put.rs` only waits: it
sends no put again to a store that has answered a later request, nor to one that refused the first. Log entries have
such a repeat, and blobs do not.

**Fix.** While a save waits for a blob of small files, a piece that is not stored after 6 s is put again, whether it was
refused or is unanswered. Its store must first answer a look as quickly as ever, which it does not behind a queue. A
device has one such put on its way at a time, so the next follows only if that one got through. The first puts are still
seen through, in case they land after a move.

A shorter time-out was not tried: bytes that wait in the system's buffers, or in a proxy's, show no progress.

**Cost.** On a link that is thin but keeps no queue, a small blob that takes over 6 s may be sent once more: four copies
for three. One whose second put is lost too waits for its time-out. [Large blobs](upload-outwaits-a-brief-silence.md) came later.

**Tests.** The case `lost-put-holds-a-save`. In the simulator, `a_blob_whose_puts_were_dropped_or_refused_is_put_again`
and `puts_that_are_only_slow_are_sent_again_one_at_a_time`.
