# Drawn seeds before 0.4.0

A model that wrote none of the engine ran these, by `cranny-lab sim --against THREAT --seeds SEED`, and traced the failures. Every count is of first runs.
No checker was changed. The probes below were temporary. A first sweep led to two fixes, and [a second](#the-final-code) ran on the final code.

## Counts

The last columns are [the sweep that went with eeab0ac9](seeds-after-the-gates.md#at-1110c933). It ran at `1110c933`, two small changes of the engine earlier, and had `--lenders` where this has `--keepers`.

| against | from | runs at `97a29e2d` | failed | runs for eeab0ac9 | failed |
|---|---|---:|---:|---:|---:|
| `faults` | 9600000 | 4,000 | 5 | 5,000 | 7 |
| `faults --keepers` | 9610000 | 4,000 | 11 | 5,000 | 12 |
| `faults --browsers` | 9620000 | 1,000 | 1 | | |
| `faults --keepers --browsers` | 9630000 | 1,000 | 41 | | |
| `thief` | 9640000 | 1,000 | 1 | 2,000 | 5 |
| `thief --keepers` | 9650000 | 1,000 | 5 | | |
| `clones` | 9660000 | 1,000 | 2 | 2,000 | 8 |
| `clones --keepers` | 9670000 | 1,000 | 3 | | |
| all | | 14,000 | 69 | 14,000 | 32 |

None of the 69 is a false `done` or `cut off`. The earlier sweep had four, of which three were late puts. The checker has since gained an excuse for a put that crosses the last look, so the counts do not compare exactly.

| kind | runs | seeds | outcome |
|---|---:|---|---|
| loss, with a thief | 1 | 9650786 | [fixed, with one variant open](#a-copy-of-a-bundle-undoes-it) |
| wrong answer | 1 | 9610353 | [fixed](#a-late-deletion-empties-a-link) |
| devices differ, with a thief | 1 | 9640832 | [open](#heads-that-differ) |
| late | 2 | 9600130, 9630896 | [new, and open](#two-late-saves) |
| hang that names the wrong wait | 1 | 9613769 | [new, and open](#a-look-that-waits-for-an-answer) |
| slow `done` after a vandal spoils every blob | 2 | 9650955, 9650962 | [Known](holes.md#open). Both pass with six times the deadline. |
| the simulated user ignores the manual | 60 | | [below](#the-simulated-user) |
| out of wall time | 1 | 9650182 | It has over 20 devices, and passes with more than 400 s. |

## A copy of a bundle undoes it

A demoted admin's thief signed a copy of a true `Bundle` fact, and dated it back. The remaining admin withheld it, as it should.
But when a manifest of a demoted admin is judged again, its bundles are taken back, and a bundle is known only by its contents. So the true one went.
Its members fell back to their old names, which had long been deleted, and the admin called the files lost.

A bundle that was withheld from the start is now left alone. `a_demoted_admin_cannot_undo_a_bundle_by_dating_a_copy_of_it_back` failed with the same words before.

Reading then found a variant, which a `limit_` script in `forgeries/bundles.rs` forces. The thief signs the copy while it is still an admin, shows it to one reader and erases it.
After a demotion that reader takes the true bundle back. The admin keeps it, and a revocation with no demotion does no harm.
The remedy is to keep, for each bundle, the manifests that state it. That is a new row for every bundle, and was not begun so late.

## A late deletion empties a link

A link's editions take turns in two sets of names. A deletion of the old part failed, and its repeat was answered. The first copy landed 10 s later, on the next edition's part.
The link then opened nothing until the next save, while its status said that it showed the file.

A failed put already had the link read back four times in the next hour. An unanswered deletion now does so too, and the link is empty only until the next reading.
`a_link_is_mended_after_a_failed_deletion_lands_on_a_later_edition` failed before. A link's files in the space were never at risk.

## Heads that differ

A thief signed three manifests under one number, and one more after them. The admin went on past that gap, and ends at the thief's fifth manifest. The other devices stay at its third, and nobody warns.
The fifth only reserves an upload. This is read from the narration, and has no script.

## Two late saves

Each has a `limit_` script, and a known issue.

| seed | cause |
|---|---|
| 9600130 | A home had lost the reader's share, and fell silent just before a second silent home came back. The failed renewal went on to ask the first for a notice and then for a forward, for 20 s each. No other renewal starts meanwhile. |
| 9630896 | A browser sent an admin's count twice, and the first copy landed 46 s later. The put had been answered, so [the remedy for late counts](seeds-after-format-3.md#a-count-that-lands-late) did not apply. The admin discounted a sound home while another was out. |

Neither was changed. The first lies in the read lease, on which `cut off` rests, and the second in how a restored store is noticed.

## A look that waits for an answer

One `revoke` named a device and another that it had let in. A question about the second stayed open, and its last look waits for the answer.
The first covers the second, so it waits too, but it names the look and says that `cranny sync` makes it. With a probe that answers on that admin, the run passes. `traced.rs` has a `limit_` script.

## The simulated user

In 60 runs something waits for a step that the manual asks for, and that the simulated user never takes. Each was run again with a probe that takes it, and all 60 then pass every check.

| runs | what happened | the step |
|---:|---|---|
| 24 | A store was removed and wiped. [This is known](seeds-that-stall.md#a-removed-store-that-is-wiped-or-damaged). | `store restored`, as the message says |
| 36 | With `--keepers --browsers`, a browser lost its storage. In the four that were read it was a keeper. | revoking its old entry |

The simulated user was left as it is, since teaching it these steps would redraw the seeds that CI runs.

## The final code

These are other new seeds at `0bc9d3bc`, in the same mix, for as long as there was time. No code was changed after them.

| against | from | runs | failed |
|---|---|---:|---:|
| `faults` | 9700000 | 2,864 | 0 |
| `faults --keepers` | 9710000 | 2,864 | 6 |
| `faults --browsers` | 9720000 | 716 | 2 |
| `faults --keepers --browsers` | 9730000 | 716 | 18 |
| `thief` | 9740000 | 716 | 1 |
| `thief --keepers` | 9750000 | 715 | 0 |
| `clones` | 9760000 | 715 | 0 |
| `clones --keepers` | 9770000 | 715 | 3 |
| all | | 10,021 | 30 |

None lost a save, and none was late.

| kind | runs | seeds | outcome |
|---|---:|---|---|
| **false `done` and `moved`** | 1 | 9712761 | [traced](#a-recalled-loan-comes-back), and [since fixed](bugs/restored-keeper-sweeps-before-it-reads-its-loans.md) |
| a fetch after `cut off` | 1 | 9720223 | [the checker's fault](#a-share-of-a-pickup-that-was-never-used) |
| hang that names the wrong wait | 4 | 9710327, 9712842, 9730205, 9730434 | [As above](#a-look-that-waits-for-an-answer). All pass once the question is answered. Three were tried at `97a29e2d`, and fail there too. |
| copies that do not stop | 1 | 9770411 | A third copy had travelled, and so destroyed the pickup of both. They warn of that. With that demand lifted the run passes, by `TwinUnaware`. |
| the simulated user ignores the manual | 23 | | Eight removed and wiped stores, and 15 browsers that lost their storage. All pass with [the same probe](#the-simulated-user). |

### A recalled loan comes back

A device was revoked, and its loan was recalled. One of three stores then went back to a backup that had the loan's old place, and 4 s later the only keeper's disk went back further.
The keeper swept that store of common names, but never of the vault's. A probe showed that it swept the vault on another store alone. So the place stayed, through `check --repair`, and `moved` was said again.
The device had fetched that blob before its revocation. A loan that it had not fetched was not tried.

By the code, a keeper leaves its own vault to its counts, and [those show nothing](../docs/design/repair.md#limits) if its disk went back too. With a probe that runs `store restored`, the run passes.
The seed fails alike at `97a29e2d`. It has a known issue and no script. A first guess, that the restored keeper had forgotten the loan, was wrong: it had read that from its ledger.

### A share of a pickup that was never used

A device crashed while it moved its pickup, and later moved it again. A card then deleted the shares of both on two stores, while the third was throttled.
The device asked for its earlier shares, as one does before it leaves a testimony, and was served the one on that third store. One share opens nothing.

The checker lets a device read its own shares, but knows only the pickups that have been on its disk. With that one name allowed, the run passes. The checker was left as it is.
