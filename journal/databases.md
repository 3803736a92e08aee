# A database and its log

They are two documents, and were paired by inference with a guard at each step. Testers, all models, got
past the guards in ten ways.

## Options

| option | verdict |
|---|---|
| apply the log to a copy, and save one file | it needs SQLite's and DuckDB's own recovery, and spaces hold logs already |
| one document with two parts | a new stored format, which earlier releases cannot read |
| pair by manifest, and repack both together | earlier releases repack them apart, and an offshoot has a new manifest too |
| derive the log's id from the database's bytes | two new databases often have equal bytes, and a repack draws its own version id |
| save both with one modification time | chosen. Every release keeps a time through a repack, a rename and a restore |

That time is the *bond*. It lies in the same second as the files' last write. Five digits are drawn, and
four are a checksum, since `trip` and `trip-journal` may be written in one tick and be no database.

## One unit

- The space shows each log beside its own version, and names it after that version's conflict copy.
- A log has no case of its own. It rides in its database's through moves and grace periods, so neither
  knows of logs.
- Whatever is asked of a file is asked of the whole: whether it is ignored, destroyed or a copy of a version.
  Six bugs came of asking the main file alone.
- Only a program that writes the main file can spend a log. One that goes while that is unwritten has lost its
  rows, which is damage and no edit.
- If any file changed, all are saved. An edit then beats a deletion for both or for neither.
- If any is behind, all are replaced: the old main file leaves, the logs change, the new one arrives. Any
  order of two swaps has a moment with the wrong pair. This one has a moment with no database. It costs a
  local copy of the main file when only the log changed, and three intents for one.

## Earlier releases

Their pairs have no bond, and are matched by author and manifest, through repacks that are marked as such.
A writer that holds a pair which the space no longer matches saves it again. Until then, other devices list
the log as `database-log`. An earlier release still shows conflicts of databases in its own way.

## What is left

`restore` knows an earlier release's log only if its name ends with `-wal`.
A link shares the main file alone.
