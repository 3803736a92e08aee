# A new ignore rule came too late for work under way

**Found by.** The tester of folders and an earlier tester, both models. The download was found by reading, by a model.

**How it showed.** A file was published, or placed, many seconds after a rule had named it. Behind a symbolic link, a
new rule counted only at the next full survey.

**Cause.** Rules were applied when a path was examined, and read again only when the watcher reported the file.

**Fix.** Each round compares the rules with the file. A job looks at the file again as its manifest is signed or its
downloads are placed, and an upload stops as soon as a rule counts (`overruling.rs`).

**Cost.** One small read for each round and job. The other files of an overruled job start again. What was uploaded is
named by no version, and goes with the next compaction at the latest.

**Tests.** The cases `ignore-rule-misses-upload-under-way`, `ignore-rule-misses-download-under-way` and
`linked-ignore-file-is-read-late`.
