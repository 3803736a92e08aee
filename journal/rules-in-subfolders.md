# Ignore rules in subfolders

**Problem.** People put a `.crannyignore` where Git would take it, or let an editor add `.txt`. Either kept nothing back, and the first was published too.

**Each file is asked alone, and the strictest answer counts.** In Git the deeper file wins, so an unpacked archive could publish what the top keeps back.
A deeper `!` can still lift a default.

**Finding them.** A walk for rule files before each survey would double the cost of a pass with nothing to do. Loading rules during the walk would give the
rounds and jobs, which judge single paths, other rules than the walk had. So the rules stay one value: a walk reports rule files that it does not know, its
result is dropped, and it runs again. The index has the known ones, so only a new file costs a second walk. A job also looks for a `.crannyignore` above each
of its paths just before it signs or places, in case no watcher has told of one. The guards for the top file (holding still, power cuts, older copies,
putting back) apply to each. All files are stored as one text with NULs between them, which reads an earlier home's row unchanged.

**Files from the space.** Earlier releases synced them, so they lie in colleagues' folders.

| known by | fails when |
|---|---|
| path | the user renames the folder, and the colleague's rules begin to count |
| hash | the user writes the same `sources/` elsewhere, and it is not obeyed: a leak |
| **size and time** | a copy loses times, and the rules begin to count. That keeps files back, and leaks none |

Such a file is listed, since a user may take it for her own, but needs no attention.

**Misnamed files** hold back and list, as slips in a rule do. Backups such as `.crannyignore.bak` do not, or lifting a rule in some editors would not work.

**Encodings.** UTF-16 with a mark is read, as PowerShell's `>` writes it. That made a new way to leak: `echo rule >> file` then adds UTF-8, which decodes as
Chinese characters with no error. Such a file is refused, as is rich text.

**Left.** A rule file stays where it is when a colleague renames its folder, as does what it ignores. Moving it would uncover those files.
