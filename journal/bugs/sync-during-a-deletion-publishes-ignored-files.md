# A `sync` during `rm -r` published ignored files

**Found by.** The project's own known issues.

**How it showed.** `rm -r` had taken a rule file, and `sync` saved what that had covered.

**Cause.** Deleted rules lingered only beside `run`, and only below the top.

**Fix.** Any deleted rule file lingers, in any command, while something that it alone covers is there. A pass waits for the end.

**Cost.** `sync` takes up to 11 s after such a file is deleted on purpose. An `rm` that stalls for longer [still leaks](stalled-copy-publishes-files-before-their-rules.md).

**Tests.** The case of this name.
