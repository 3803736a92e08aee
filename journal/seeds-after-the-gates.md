# Drawn seeds after the gates

These are the first runs of 2,800 new seeds at `cf04aa18`, by `cranny-lab sim --against THREAT --seeds RANGE`. Eight failed. None lost a save.

| against | seeds | failures |
|---|---|---|
| `faults` | `4001000000..4001001200` | 4001000146, 4001000513, 4001000556, 4001000701 |
| `faults --lenders` | `4002000000..4002000800` | 4002000521 |
| `thief` | `4003000000..4003000400` | 4003000101 |
| `clones` | `4004000000..4004000400` | 4004000086, 4004000169 |

`--dense`, `--naps` and `both` were not run, nor a thief or clones with lenders. A model traced each failure. The scripts are in `crates/sim/tests/sim/traced.rs`.

| seeds | what happened | at fault | outcome |
|---|---|---|---|
| 4001000513, 4004000086 | **`done`, but the old keys open a blob.** | the product, by a known limit | open, see below |
| 4001000146, 4001000556 | A writer stays at `cut off` for a store that was found empty. | the product | [fixed](bugs/writer-that-found-a-store-empty-never-says-done.md) |
| 4002000521 | A revocation waits for a link, and does not name the wiped store. | the product | [fixed](bugs/revocation-names-a-link-and-not-a-store-wiped-later.md) |
| 4003000101, 4004000169 | A traveller fetches an object after its cut-off. | the checker | corrected, see below |
| 4001000701 | A link never ends. | the simulated user | corrected, see below |

## A put under a reserved name

The lost device had sent a blob, and the network or a pause held it for 14 s and for 49 s. It landed after the move's last look, and within 0.2 s of a `done`.
That is the [late put that no store prevents](bugs/late-put-stays-after-done.md).

The checker grants `PutOnItsWay` only if the name was deleted while the put was on its way. A move deletes no reserved name under which nothing shows, so these two
have no excuse. A deletion would not have stopped the put. The excuse was not widened, so about one drawn seed in 1,400 still fails in this way.

`a_lost_devices_late_put_under_a_reserved_name_goes_at_the_next_look` forces the order, and shows that the admin deletes the blob within 17 minutes.

## A traveller's farewell

A device was revoked while it destroyed its own pickups. With no keys left, it reads back the farewell that it has just put, to know each place again.
That object is its own, and holds one fixed byte. The checker's list of a device's own objects had the shares, the notice and the parity key, and now has that name too.

`a_traveller_that_is_cut_off_as_it_leaves_reads_only_its_own_farewell` failed with the same words before.

## A link on a wiped store

A link's store was wiped, and the link was then ended. `unshare` waits, and says to run `store restored`. The simulated user did so only for a revocation, and now also
does while a link is ending. No check is dropped.

`a_link_ends_on_a_wiped_store_once_the_user_has_said_so` failed with the same words before.

## After these changes

Six of the eight seeds pass, and the two late puts fail as before. `faults` then ran `4005000000..4005000200`, with one failure.
In 4005000012 [a traveller cannot finish](bugs/travel-cannot-finish-once-a-restore-takes-its-farewell.md). That is the product's fault, and is open.

## At 1110c933

These are the first runs of 14,000 new seeds, of which 32 failed. Two small changes to the engine came later: 2fd7aa6e and 2a123f96.

| against | from | runs | failed |
|---|---|---:|---:|
| `faults` | 4101000000 | 5,000 | 7 |
| `faults --lenders` | 4102000000 | 5,000 | 12 |
| `thief` | 4103000000 | 2,000 | 5 |
| `clones` | 4104000000 | 2,000 | 8 |

| seeds | what happened | outcome |
|---|---|---|
| 4102000361 | **`done`, but the old keys open a loan.** | [fixed](bugs/second-restore-during-a-lenders-sweep-leaves-a-loan.md) |
| 4102000086, 4102000131 | **`done`, but the old keys open a blob** that the revoked device put late. | By the narration, [the same late put](#a-put-under-a-reserved-name). |
| 4102001504 | The same, but the put landed after the move and 173 s before `done`. | Open, by the narration. No proof covers it, since another look would have found it. |
| 4103001282 | `undo` leaves a thief's edit. | [open](bugs/undo-leaves-an-edit-beside-a-deleted-side.md) |
| 23 others | Something stalls or is late. In one, a save never reaches another admin. | [traced apart](seeds-that-stall.md) |
| 4102003402, 4102004541, 4102004634; 4102004337 | A link lags; a traveller never leaves. | Not traced. Their words are those of two kinds among the 23. |
