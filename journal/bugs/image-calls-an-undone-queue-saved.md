# image-calls-an-undone-queue-saved

**Found by.** An admission in the project's own records, reproduced by a developer, a model.

**How it showed.** An image came back under new keys, put its queued edit and called it saved. Its twin had given the content up, so the others undid the edit.

**Cause.** Nothing looked for a twin before a queue was carried, since reading an archive takes a lock whose holder may wait for that queue. The script showed a second cause: an undone edit was saved again as a repack, which gives way to the undoing.

**Fix.** The put first reads the old position and the heads of unread closings, which takes no lock, and strands the queue if they show a twin. An edit that is undone, or may be, is saved again as a change of its own.

**Cost.** A few gets after an absence. The edit may stand beside its undoing as a conflict.

**Tests.** `images::an_image_that_returns_under_new_keys…`.
