# A resumed upload was recorded as empty, and its blobs outlasted `done`

**Found by.** The tester of the core, a model.

**How it showed.** `run` was stopped during a film's upload, and the next save had other files before it. After `done`, a stolen laptop's live keys opened 33 MB of the film. The same happened if the film was deleted just then.

**Cause.** A save finished every reservation under which this attempt had put nothing as an upload of no blobs. That count overrode the reservation, which alone named the first attempt's blobs.

**Fix.** `Transfer::finish` never finishes an upload that was taken up and that no version uses. It is resumed or abandoned later. For the empty uploads that earlier releases have left, the full look asks for every reserved name.

**Cost.** Gets for those names, until an archive forgets the row. An archive that an earlier release wrote has forgotten it already, so only an admin that read the manifests finds such blobs.

**Tests.** `resumed-upload-ends-empty-and-outlasts-done`.
