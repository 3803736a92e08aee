# A file that Cranny had not seen comes back after a restore (open)

**Found by.** The project's own manual.

**How it showed.** A backup held a new file that was saved only afterwards. Its user restored the disk, and deleted the file before the first sync. It was fetched again.

**Cause.** That disk has the same files and index as one restored from a backup taken just before the file was made. There the file is saved work, and has to come back.
If she edits it instead, the disk is that of the earlier backup with a new file of the same name, and both have to be kept.

**Why it stays.** One answer has to serve both stories, and the other answer deletes saved work. A directory's time tells only that some name has come or gone.
Files that Cranny had seen are noted in the index, and are told apart.

**Tests.** The case of this name, which is expected to fail.
