# A file that had left the folder was published

**Found by.** The testers of folders and of open leads, both models.

**How it showed.** A recording that was moved out, or renamed and then ignored, during its upload could be restored by everyone.

**Cause.** A source was asked only before its own blobs, and was content with any file at its path. Later rules were matched against its old name.

**Fix.** Every source is asked when the upload ends, and again at the signing if that waited. It compares the file's identity, and puts its present
place to the rules. If a program keeps saving over a file, every second upload goes on, or none might end.

**Cost.** One more look at each file. One under 4 MiB that is renamed during its upload is sent again. A withdrawn small file gets no version, but its
bytes may stay in a blob that it shared with others.

**Tests.** In `tests/cases`: `renamed-then-ignored-upload-is-published`, `withdrawn-upload-is-published-if-its-name-is-reused`,
`upload-that-left-the-folder-is-saved-with-its-batch`.
