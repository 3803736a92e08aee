# `restore --at --remove-newer` deleted a file that was there at that moment

**Found by.** The tester of the daily client, a model.

**How it showed.** The file had since been moved out of a folder that the restoring device ignores. A restore of the whole
space deleted it for everyone, and exited 0. The last release moves it back.

**Cause.** `Planner::is_inside` drops the earlier version as ignored, so the present one counts as newer.

**Fix.** An earlier version at an ignored path counts if its document now lies, changed, at a path that is not ignored. So the
file is moved back. It costs nothing.

**Tests.** The case of this name.
