# The saves behind a gap were never read

**Found by.** The drawn run `thief` 8841400104 of 1c8888ea.

**How it showed.** The kit's device listed a file and could not read it. It also lacked all that the last admin had saved.

**Cause.** A thief spoiled that admin's second entry, and the admin was lost before any closing. Its later manifests waited for that one for ever, even those under keys that the thief never had.
They had replaced the file, and dropped its old version, whose content was rightly gone.

**Fix.** Before it closes a revoked device's log, an admin reads on behind a gap. Once the user does without the missing entries, it applies what waits, carries that, and writes the archive anew. The
archive names this as a fork, so a sleeper that has the missing entries still publishes them. An [earlier fix](a-gap-passes-for-the-end.md) had overlooked that.

**Cost.** Up to 32 more gets for each gap, and one for each entry behind it. A thief's own edits can lie there too, so `undo` comes after `--without`. An entry with a closing is still passed over.
The checker now takes a fork in a chain with no two sides for a passed gap, and goes on excusing the erased entry.

**Tests.** The case `kit-lacks-saves-behind-a-gap-for-good`, and the last three scripts in `crates/sim/tests/sim/traced.rs`.

**A script that this outdated.** One in `vandals.rs` demanded the warning of lost history from an admin that showed every file, since their writer had published them again. Only the thief's
closing, stuck behind the gap, had raised it. The script now accepts silence only after a passed gap, with every file shown and the cluster settled.
`going_past_a_gap_hides_no_save_that_only_the_erased_archive_held` adds files of revoked authors. There the admin warned in 8 of 8 seeds, 7 of them with a passed gap.
