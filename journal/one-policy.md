# One policy for folder and mount

**Problem.** A mount lacked the folder's rules on ignoring, noise, databases and hooks. Neither asked them again when an upload ended.

| option | why not |
|---|---|
| one planner for both | a folder finds changes afterwards and a mount is told of them, so they share no state |
| one function from a change to a verdict | the brakes count whole bursts, and each question needs other bytes |
| a `confirm` for each change | the rule files would be read once for each of 5,000 changes |
| **shared questions in `policy`, one `confirm`, and `Source::is_wanted` for each file** | |

A file that is unwanted when the upload ends is left out alone. At the signing it would end the whole save, so it is asked again only if 0.5 s have passed.

**A wrong guess.** Every small file that had left its path was dropped at first. One that an editor had replaced, and its user then renamed, lost its history.
It now goes on if a survey has seen it under a name that syncs.
