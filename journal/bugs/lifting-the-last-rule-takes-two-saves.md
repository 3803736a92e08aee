# Lifting the last rule took two saves

**Found by.** The project's own journal, as the cost of [an earlier fix](rules-restored-beside-run-publish-ignored-files.md).

**How it showed.** A user took out the rule that she had added last, and it kept counting.

**Cause.** Rules that return to an earlier text were taken for a backup's until they were saved again.

**Fix.** A restore writes more than one file. Such rules now count once they are 11 s old, nothing in the folder has been written for 3 s, and no file was
written within 11 s of them with a size that its path has had before. An older marker stops them as before.

**Cost.** A `sync` without `run` waits those 11 s. One beside `run` lists the file, and says when it counts. A restore that writes the rule file first, with no
time, and then stalls for 11 s is [taken for an edit](stalled-copy-publishes-files-before-their-rules.md). The second save had stopped that too.

**Tests.** The case of this name.
