# A blob that a store loses goes unnoticed

**How it showed.** A sole store lost one old blob of 24. `sync` exited 0, and `status` said `SAFE`, although the folder still had the file and could have put it back.

**Cause.** A look drew at most 16 blobs at random, or 3 MiB of them.

**Fix.** [The scrub](../scrub.md). A loss now stays unnoticed for at most one pass, and `status` gives the age of the last.

**Tests.** The case of this name. It demanded the blob back after one `sync`, which would mean asking for every blob at each. It now allows one pass, and loses each of the 24 in turn.
`crates/sim/tests/sim/scrubs.rs` has vaulted blobs, restarts, an outage and old names.
