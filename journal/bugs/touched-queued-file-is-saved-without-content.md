# touched-queued-file-is-saved-without-content

**Found by.** A tester of recent fixes, a model.

**How it showed.** As in [queued-file-outlives-its-content](queued-file-outlives-its-content.md), but the file was touched before the old
laptop started again. `run` called it saved, `sync` exited 0, and no store had its content. The laptop did not mend that by itself.
It also shows on a fast link.

**Cause.** engine/save.rs `reusable` offered the queued version's chunks while the device was stranded, though they were freed. The new
version superseded the queued one and lay beyond the fork, so engine/logs/resave.rs took neither. After a rename or an append the queued
version could not be saved again from the folder. It was noted as lost, and the folder called it saved all the same.

**Fix.** One test, `Space::unsound`, says which blobs are lost, freed or given up. No save reuses one, no save's manifest is signed
while it names one, and the folder calls no queued version saved that does. A save takes the seat before it chooses chunks to reuse, and
reuses none while its device is stranded. The end of a stranding looks at every manifest up to the head, and not only up to the fork.

**Cost.** A stranded device uploads whole files. Each save reads the rows of the uploads that it names. A queued version that was
overwritten or renamed before its content could be put again gets no `saved` line, and stays in the history without content.

**Tests.** In `tests/cases`: `touched-queued-file-is-saved-without-content`, `renamed-queued-file-is-saved-without-content` and
`appended-queued-file-is-saved-without-content`. Each failed before the fix.
