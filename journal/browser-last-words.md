# What a page says when its change meets a colleague's

**Problem.** A model, acting as a new user, had a colleague sync just before she pressed a button. The page said "Saved", "Moved" or "Deleted", although that had made a
conflict or the file stayed. Nothing was lost. But a running device hears of a save seconds late, and the reply came from what it had heard.

| way | verdict |
|---|---|
| read everything before the change | It allows a refusal, but misses what is saved during an upload or a question |
| reply at once, and warn later | "Deleted" would still be said of a file that stays |
| **read everything once the stores have the change** | Chosen. Of two changes that meet, the later always sees the earlier |

Each upload, move and deletion therefore ends the stores' staleness later, plus one reading. A file's `Saved` reply still comes at once, so that Cancel or a sleep never takes a
saved file for unsaved. If the reading fails, or takes 30 s too long, the page says that it could not look. A colleague who saves afterwards shows only on the Overview.
Making a folder, restoring and settling do not read again.

`Watchlist` notes the live versions when the edits are planned. That tells a file which a colleague has just renamed from the other side of an old conflict.

## Smaller choices

- A browser applies the default ignore rules to new names only. A name that the space has was let in by someone's own rule. Litter among other files is skipped, and is no failure.
- A locked device cannot say that it is revoked. The tab remembers that one fact, with no name, until an unlock. Another tab says only "locked".
- A draft whose space is lost asks where to go. An invite does not say which space it is for, and a guess could put a text before the wrong people.

## Evictions in the simulator

Half of the runs with `--browsers` have storage that may go at any step. Such a browser moves no data, so its user grants persistence once the faults end. Seed 7 stalled at first,
since a browser that joined after that moment was left out. Seeds 0 to 223 pass. From 24 on, 63 of them had 89 evictions.
