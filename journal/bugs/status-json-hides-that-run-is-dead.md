# `status --json` hid that `run` was dead

**Found by.** A tester, a model, playing a newsroom's operator.

**How it showed.** With `run` killed, a script read `in-sync`, and no field said that nothing kept it so. The text said that others' work was on its way. While saving was paused, the JSON listed that warning twice.

**Cause.** Only the text said that `run` was off, and only the text dropped a folder's warning that the space had too.

**Fix.** Each report has `running`, and the service lists each warning once. The state stays `in-sync`: `status` has just read the news and looked at the folder, so that is true, and scripts that use only `sync` rely on it.

**Tests.** The case of this name, which failed before the fix.
