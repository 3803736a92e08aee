# A file that could not be read to its end filled the stores

**Found by.** The tester of stress, a model.

**How it showed.** A growing 157 MB recording put 3.8 GB on a store in 40 s, and a video with one bad block filled a
store in a minute. Then nobody could save.

**Cause.** Each try published its upload as complete, with no version, and only an admin's daily compaction freed it.
The next try began within seconds.

**Fix.** A save completes only the uploads that its versions use. When it ends, it deletes what it has put of its other
uploads, unless they are left to be resumed (`Transfer::discard_loose`). It never deletes an upload that an earlier
attempt reserved, since a copy of the disk may be completing that.

After such a failure a file above 4 MiB must hold still for as long as the try took, up to 16 s, and twice as long each time, before
it is sent again. One that could not be read must first be read through (`setbacks.rs`). A command that saves skips the wait.

**Cost.** Each new process wastes one upload on such a file.
Deletions after a failed save. Those that a kill, or a change of the file during an outage, leaves behind
still wait for a compaction.

**Tests.** The cases `growing-file-fills-the-stores` and `bad-sector-fills-the-stores`, and
`a_file_that_fails_at_its_end_leaves_nothing_in_the_stores`.
