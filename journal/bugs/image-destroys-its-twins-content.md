# image-destroys-its-twins-content

**Found by.** An admission in the project's own records, reproduced by a developer, a model.

**How it showed.** A saved edit came back with no content if its author had stayed off for a day, or the twin had taken the seat. An image put its own blob over its twin's, or deleted an upload that its twin had finished.

**Cause.** Two images share their spare reservation and their uploads under way. An image put in the spare while it was still looking for a twin, and deleted a withdrawn upload with no look at all.

**Fix.** It looks first in both cases. The disk also keeps each blob that was saved in a spare until its entry is read back, and saves the file again from there (`blobs/spare_blobs.rs`). Doing without spares would double the entries of a running device.
[Some files still need their folder](../resumed-images.md#an-image-with-no-sign) if both images write within S + 3 s.

**Cost.** One more round trip for a small save after 2 s of quiet, and up to 1 MiB more in its commit.

**Tests.** `copies::an_overwritten_edit_…` (two), `images::an_image_looks_for_its_twin…` and `transfers::an_image_that_gives_up_an_upload…`. No test can copy a real process's memory.
