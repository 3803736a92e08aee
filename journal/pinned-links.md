# A link shows the version that was shared

**Problem.** A link followed its document, and had to guess whether each save was an edit or another file. Some twenty cases of leaks had each
sharpened the guess: inodes, times of birth, shared text, unpacked office files, rivals among vanished files. `cp private/sources.txt report.txt`
still gave the holder the sources, since a write in place counted as proof. An edit and that copy leave the same disk, so no guess can be complete.

| option | why not |
|---|---|
| Compare content for writes in place too | A fuller private draft still passes, and a rewrite in place stops the link. |
| Hold the link after each replacement of its file | Most editors' saves then need another `share` anyway, and the `cp` still leaks. |
| **Pin the version, and follow a path only on request** | Chosen. Neither kind compares anything. |

The comparison, the marks in a version's mode, the verdicts that posed as ends of links and the folder that posed as two devices all went.

## Decisions

**An editor's save and a rename in one sync now stop the link.** Only likeness told that from a deletion beside a new file, and a deletion must stop
a link. Keeping it open whenever any new file appears would break that rule for the common case. It fails closed, and `restore` undoes it.

**`share` refuses a version that its user has not seen.** It used to accept a colleague's newer edit, which is the same leak one step earlier.

**The kind of a link never changes.** If `share --follow` converted a pinned link, those who were given one version would get all later ones.
Nor does a new file at a deleted file's path inherit its link, since that may be another letter for another person.

**A following link lasts until `unshare`.** Ending it with the first document's history was tried on paper. A file that a script deletes and
writes again would then lose its link at a random moment after thirty days.

**Which keeper is behind.** A head names a version, and a keeper used to yield to any version that it had not heard of. With pins it can know the
version and lack the pin, and would put back the text that the second `share` took out. A counter in the head would settle that, but holders' older
programs must go on reading heads. So a keeper that disagrees with another's head first reads all that is saved. That costs S and one scan, only
when keepers alternate, and needs no notion of "ahead".

**Keeping the pinned version.**

| option | why not |
|---|---|
| Keep nothing, since the link has a copy | A holder can delete that, and a restored file could not bring its link back. |
| Keep the version and all after it, as the rule "parents go first" implies | A forgotten link would keep every later draft for ever. |
| Put the list of chunks in the pin | It outgrows a remark near 1 GiB, and checks and repairs go by versions. |
| **Keep only that version, and take it out of the history once a successor is dropped** | Chosen. Archives could already state such an orphan. |

It has to leave the history, because `restore --at` takes a version with no kept child for the current one.

**Spaces of format 2** have no remarks, and may have older keepers. Refusing `share` there was simplest, but would block a writer until an admin
upgrades. Instead the head stands for the pin, which the upgrade needs anyway. Dropping the marks outright would have been a new leak: release 0.2.0
takes an unmarked version for a proven edit. So two one-line marks remain, in `links/unpinned.rs`, and go with format 2.

## The failing seeds

Each was traced from its narration on the program before pins. The scripts are in `crates/sim/tests/sim/pins.rs`.

| seeds | what their logs show | script |
|---|---|---|
| 530005061, 5812001938 | A second `share`, in 5812001938 of another side of a conflict. Shares had no order. | `the_later_share_counts_...` |
| 5812000083, 5813000682, 5813000786, 5813001905 | The shared side was renamed or deleted beside a concurrent one, and the link was left in doubt. | `a_link_shows_no_edit_...`, `a_link_stops_only_once_...` |
| 5813000940 | An edit was saved while `share` waited for a change of keys. `share` took a document, and now takes a version. | `an_edit_that_is_saved_during_a_share_...` |
| 5812300309 | Not a guess at all: see below. | `a_repair_mends_a_part_...` |
| 5812300393 | [A gap in a log](bugs/link-behind-a-gap-outlasts-done.md). | |

The first three rows are read from the versions' graph, and were not followed to a line of the code that is now gone.

In 5812300309 the file never changed, and the guess was that two admins had crossed editions. Printing each put of the link's names showed one store only.
One failed request each had excluded the other two, and that store then flipped a bit in the only part. Sweeps look only at heads, so the link stayed
broken until the next edit, and a pinned link has no next edit. Each store now gets two tries, and `check --repair` reads every link back.
