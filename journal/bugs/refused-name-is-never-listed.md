# refused-name-is-never-listed

**Found by.** The tester of the clients, a model.

**How it showed.** A file whose name the disk refuses never arrives, and nothing says which file or why. exFAT has no
`?` or `:` in names, and answers "no such file". Cranny takes that for a change made meanwhile.

**Cause.** `disk/mod.rs` takes the disk's refusal of the name for a change of the file, and tries again.

**Fix.** It is open. No fix has been tried.

**Tests.** In `tests/cases`: `refused-name-is-never-listed`, which is expected to fail.
