# refused-name-is-never-listed

**Found by.** The tester of the clients, a model.

**How it showed.** A file whose name the disk refuses never arrives, and nothing says which file or why. exFAT has no
`?` or `:` in names, and answers "no such file". Cranny takes that for a change made meanwhile.

**Cause.** The disk's refusal of a name was taken for the removal of its folder, so the fetch was tried again in
silence.

**Fix.** If the folder is still there, the file is skipped and listed with that reason. The same holds for a folder's
name.

**Cost.** The file is fetched again every 30 s, like any that cannot be placed.

**Tests.** In `tests/cases`: `refused-name-is-never-listed`.
