# A colleague's hook ran from `.githooks`

**Found by.** A tester, a model.

**How it showed.** With `core.hooksPath` set, a colleague's new hook arrived able to run, and `git status` ran it.

**Cause.** Only files in a folder called `hooks` lost that right.

**Fix.** So does a file with the name of one of Git's hooks, in any folder.

**Not chosen.** The folder could be read from the settings. But those may lie outside the space, or change after the hook has come.

**What stays.** `update` is too common a name, and runs only when someone pushes to the repository. A hook that the user has allowed may run other files of the project.

**Cost.** A script that happens to be called `pre-commit` needs a `chmod` on each device.

**Tests.** [`colleagues-hook-runs-from-githooks`](../../tests/cases/folder/colleagues-hook-runs-from-githooks.py).
