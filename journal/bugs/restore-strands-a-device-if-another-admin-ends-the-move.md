# A restore stranded a device if another admin ended the move

- **Found by:** a model, by reading [an earlier fix](restore-after-a-change-of-keys-strands-a-device.md). A script in the simulator then showed it.
- **How it showed:** Every store went back just after a revocation's new keys were granted, and their issuer went off. Another admin ended the move and said `done`. A colleague's device had no grant, and did not see a later save.
- **Cause:** Only its issuer and its recipient can name a grant, and a move asked only for those that this admin had issued.
- **Options:** An admin that ends another's move could always change the keys first. That misses nothing, but adds a change of keys and a drain to every such revocation.
- **Fix:** The move also asks for the grant that this admin was given. If that is gone, it issues keys of its own, waits out a drain and looks again. It does so at most once for each rotation, so a thief who erases the grant holds nothing up for good.
- **Cost:** One get on each home, in a move that another admin began.
- **Left:** A rotation's grants are put side by side. A backup from that very moment can have this admin's and lack a colleague's. That is known only by reading.
- **Test:** `stores_that_go_back_just_after_a_change_of_keys_strand_no_device_if_another_admin_ends_the_move` in `crates/sim/tests/sim/naps.rs`. It was not shown on the real program.
