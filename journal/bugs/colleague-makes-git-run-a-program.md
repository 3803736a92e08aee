# A colleague made Git run a program

**Found by.** The tester of guards, a model.

**How it showed.** A heading behind a lone carriage return, inside a comment, made `pager.fetch` pass for `remote.fetch`. A rebase that was left half
done brought its `exec` lines along.

**Cause.** The vetting ended a line where Git does not, and never read `git-rebase-todo`.

**Fix.** Lines end at a line feed. One with another control character, or one that a backslash joins to the last, is doubtful, and so is every key
below it. A rebase's list may hold only commands that run nothing.

**Cost.** Such files wait for `cranny get`.

**Tests.** The case of this name, also with `HOW=rebase`. In `crates/folder/src/policy`: `vetting.rs`.
