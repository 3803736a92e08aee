# Surveys that hold nothing up

## The problem

A survey of the whole folder ran inside the one round, so nothing was saved or placed until it ended. Among a million files a note took 8 s, and that grows without bound.
With no `run`, a command's first round surveyed too, so `get`, `evict` or `restore` of one file took 8.6 s. [Many files](many-files.md) has the figures since.

## A running device

| design | why or why not |
|---|---|
| slices, with rounds between them | Each slice must know which records it answers for, and the two ends of a rename can fall into different slices. A mistake there is a deletion. Not built. |
| **the same survey on another thread** | It only reads. A later round takes its findings as hints, and looks at each path anew, as rounds always have. So an unread directory cannot become a deletion. |

A round that passes such a survey could as well have run just before it began. That argument fails if the survey was asked for *because* something was missed: after an overflow,
the watcher may have told of only one end of a rename. So overflows, changed rules, a folder's return, a change of selection and a run's first survey still hold the rounds up. They void the other survey.
The clock, `sync`, `status --look` and `deletions` no longer do.

Findings can be older than what rounds have done since. Two kinds would do harm:

- **A move that has been saved meanwhile** would be remembered for ever, and could later pass a deletion off as a rename. Paths whose records have changed lose their sightings.
- **A name that was listed as skipped meanwhile** would be dropped from the list. My first design surveyed the watcher's subtrees again afterwards. On paper that did not help, since
  the older survey had marked the name by then. The list is now kept as it is wherever a later survey has been.

Two more passes over everything hid in the round: the search for mapped files, and that for unsaved versions. Both moved along.

## One file, with no `run`

Reading the index alone is too slow for half a second, and rounds need the brakes and holdings that it gives. So `alone.rs` runs one job with no round, and only where nothing else has a bearing:
the file is as it was last synced, its document is recorded nowhere else, it has no conflict and no log, the rules are unchanged, and no restore or unfinished job is in sight.
Anything else, and any trouble, falls back to the survey.

It applies from 10,000 files, and to downloads of up to 32 MiB. There such a command no longer saves and fetches other files in passing.
Beside `run`, evicting one file no longer asks for a survey at all.

## Left open

- A folder that cannot be watched is still surveyed within its rounds, as is any at the start of `run`, or after `follow` or `evict` of a folder.
- `restore --at` surveys even for one file, since that may bring a rename back.
