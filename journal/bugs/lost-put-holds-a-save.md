# lost-put-holds-a-save

**Found by.** The tester of the core under load, a model. Its checker saw one file stay queued for 40 s after an outage.

**How it showed.** The way to the stores falls silent for three seconds, just as a file of 900 kB goes up. The file is
saved 52 s after the stores are back, although they answer every other request at once. The same happens if one store of
three swallows the put while another refuses it briefly. `status` shows the file as queued, with no cause. The promises
allow 30 s, and `docs/stores.md` says that a request fails after about 20 s without progress.

**Cause.** `Meter::stalled` in `crates/store/src/http/connection.rs` gives a put 20 s, and a second more for each 16 kB
of its first 512, so up to 52 s. Meanwhile `Spread::until_stored` in `crates/engine/src/blobs/put.rs` only waits: it
sends no put again to a store that has answered a later request, nor to one that refused the first. Log entries have
such a repeat, and blobs do not.

**Fix.** It is open.

**Tests.** In `tests/cases`: `lost-put-holds-a-save`, which is expected to fail.
