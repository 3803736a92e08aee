# A proxy hides a laptop's last save from a closing

**Found by.** A model, as a tester of the core.

**How it showed.** A proxy answered downloads of over 256 KiB with a line of text. `revoke` said `done`, and 4,500 saved files were gone from three sound stores.

**Cause.** The entry did not open, and so counted as the end of its log. The closing left it out, and the move deleted it with its blobs.

**Fix.** Such an answer is that store's outage, until [a trial](../unreadable-records.md) of 64 MiB shows that the store holds garbage. That page has the options and the cost.

**Test.** [The case](../../tests/cases/revoke/proxy-that-blocks-large-downloads-destroys-a-laptops-last-save.py), and `spoiled.rs` in the simulator, which tries a limit at each size of object.
