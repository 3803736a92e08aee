# gateway-with-a-lost-route-destroys-files-in-a-move

**Found by.** The tester of stores, a model.

**How it showed.** A gateway gave an empty 200 or 404 to a third of all requests. A few of 190 files were then in no store.

**Cause.** A blob that met that answer at three looks was called lost, and its name was deleted.

**Fix.** [The gate](../deletion-gate.md) deletes no name of a kept blob that is not served. The move reads that name back, and moves what shows. Bytes that do not open are asked for 16 times, and kept on the disk before they go.

**Cost.** Two more looks at each name of a lost blob.

**Tests.** `tests/cases/stores/gateway-with-a-lost-route-destroys-files-in-a-move.py`.
