# Heirs in a mount

Most editors save by putting a new file where the old one was. If the old one had been moved, or the new one is moved before it is saved, nothing joined the two paths.
That cut histories, deleted unseen versions, and gave a link another file. These options were weighed by reading, and only the last was built.

| the new file gets | what goes wrong |
|---|---|
| the old one's origin | After `mv f old; echo > f`, two files have one origin, and the wrong one may get the document. |
| that, once the old one is removed | Emacs never removes its backup. |
| a weaker claim of its own | Chosen. The file itself wins, unless it is ignored or has the name of a backup. |

A file may be replaced while it is on its way to the stores. So an heir also knows those of its forebears for which a receipt may come, and goes on from that.
The code is in [`heirs.rs`](../crates/mount/src/tree/heirs.rs).
