# A trial of the organisation

This is a model's trial, and no person took part. A model that had not written the organisation first ran one from the guide and
`--help` alone. It then read the code for waits, and forced orders of events on a development build. All stores were on loopback.
Each row is one run unless it says otherwise.

## From the guide

There were 30 people, of whom one never enrolled, ten spaces with two running admins between them, and six `cranny serve` stores.
One space was attached after its members had joined.

| step | result |
|---|---|
| Enrol, create, attach, join and list the fleet | 12 s, with no error |
| Revoke a laptop that is in three spaces | `done` in 11 s. Each space's `devices` says revoked, and the laptop's `sync` exits 77 |
| Offboard a person who is in six | `done` in 24 s, checked in the same way |
| `rekey`, and then another order | `done`, and that device is revoked |
| Search for titles, text and folder names | None in the operator's home, log or `fleet --json`, in his or an admin's metrics, in the admins' logs or on any store. The same search finds them in an admin's home |
| `status --check` | 0 while running, 1 without `run`, 77 when revoked |
| `service --system --metrics` | It prints a unit, which was read but not installed |

The guide left out `cranny init` for a person and `cranny run` for an admin. It also said that no order reaches a member who is
`NOT ENROLLED`. But `fleet --spaces` counts an enrolled member so until her badge is reported, and orders did reach those. The guide is mended.

## Forced orders that held

| what was done | result |
|---|---|
| The sole store went back to before the order at `cut off`, and the admin was killed | `done` after its restart, and the target is out |
| The same at `done` | The target synced again, and the order still said `done`, until the admin had run for 6 to 12 s. The target did not get a file saved after the restart. A plain `revoke` does the same, which is a known limit |
| The first admin was killed once it had heeded an order for the second, and then tried to demote itself | Refused, as the last admin |
| Both admins were ordered out | The first stays. The second's order says `needs-kit`, though he is revoked |
| A paired laptop was ordered out, and its twin, which had slept, joined a new space | The laptop did not get that space |
| After `done`, the leaver used a personal invite to his old space on a new device | Refused |

## What did not hold

| what happened | cause | outcome |
|---|---|---|
| [A false `done`](../tests/cases/organisation/order-misses-a-space-joined-while-it-waits.py), in 4 runs of 4. While an order waited for one space's admin, its target used an invite to another space, and stayed in that. | The command read every report once, at its start. | It reads them again before `cut off` and `done`. The case then passed 3 runs of 3. |
| An invite to a space that the leaver was not in still admitted him after `done`. He was still syncing 160 s later, with the operator running. | No ask goes to such a space, and the operator read the reports hourly. | The invite still works. For a day after an order he reads them more often, and the leaver was then out after 80 to 100 s. |
| [An order for someone who never enrolled said `Done` and exited 0](../tests/cases/organisation/order-says-done-of-someone-who-never-enrolled.py), with a footnote. She went on syncing. | No report tied her to a space. | It fails, and says why. |
| After `rekey` was killed at its first or second put, a new order stayed at `no-answer` for 70 s, and the admin obeyed the old key. `status` gave no warning. | The key was filed, but not handed out. | A second `rekey` cures it. The second trial added a warning. |
| After `rekey`, a pending order did not reach its admin until the operator's `run` had gone for 85 s. | `rekey` does not put the standing orders again. | Open, and in the guide. |
| A summary counted a space as outside the organisation, though the order had covered it. | The target's last report was older than the attachment. | The summary now says how old the count is. |

After the cures, the three orders and `rekey` among 30 people were repeated and held. So did the store that goes back at `cut off`,
the last admin and the paired laptop.

## A second trial

Another model read the path of orders for a decision that is acted on after a wait, and forced each on a development build, at a load of 100 to 400.

| what happened | cause | outcome |
|---|---|---|
| [A false `done`](../tests/cases/organisation/interrupted-rekey-hides-those-who-enrol-meanwhile.py) after an interrupted `rekey`, and again after it was repeated. | Those who enrolled meanwhile said hello under a key that no sweep used. `rekey` looked back one generation only. | The office files that a `rekey` has finished. Until then sweeps read every generation, and operators are warned. |
| [A false `done`](../tests/cases/organisation/order-misses-an-admin-whom-a-second-operator-adds.py) when a second operator added an admin while the order waited, and the target did not report. | The last sweep used the office's news from the command's start. | It reads them again. |
| [`done` counted no unenrolled member](../tests/cases/organisation/order-omits-a-stranger-who-joins-while-it-waits.py), though the target's phone had become one. | They were counted at the start. | They are counted at each stage. |
| [A killed sponsor let the target in](../tests/cases/organisation/joiner-at-the-gate-gets-in-after-an-order.py) after another admin's `done` for that space, and revoked him later in the same `sync`. | That admin barred invites only to entries that it knew. | It also bars the ask's tags. |
| [An admin let the leaver into her other space](../tests/cases/organisation/unused-invite-admits-a-leaver-after-an-order.py) after heeding his order. | The gate did not look at orders. | It does. Other admins still let him in, and the summary says so. |
| The summary left nothing out, though the target had joined a detached space. | Its last report was older. | It always names unattached spaces, and says how old the count is. |
| [`done` in no space](../tests/cases/organisation/restored-mail-hides-a-space-from-an-order.py) after the organisation's only store went back, before any sweep. | No record of the space was left. | Open. |
| [A thief's code in a colleague's name](../tests/cases/organisation/code-that-a-thief-has-made-outlasts-rekey.py) passed a personal invite after `rekey`. | `rekey` gives a badge to every person on file. A recovered office cannot date them. | Open. He needs the invite too. |
| An order used a held card on a sole admin, and cut her off. | A card needs no admin. | The guide says so. |
| With the keeper off or revoked, an order stayed at `cut off` and `working`. | The admin's reason is not reported. | The guide says where to look. |

Three ways to end other admins' invites were weighed. An ask in every admin's inbox makes each inbox grow with all orders, and it is read every 24 s.
A mark under the leaver's tag can be erased by the leaver. Reporting invites needs a new field. None stops an ordinary invite that is used under a new tag, so the summary must mention invites anyway.

These held, in one run each:

- **A copy of the operator's home** ordered out all ten people. Both first admins stayed, five members went and three were held. It held no title, text or folder name, and a code that it made opened no space.
  After `rekey` it exited 77, its held orders lapsed, and a victim joined again.
- **Restores:** an admin's disk before the order, at `cut off` and at `done`; the operator's disk at `cut off`; the organisation's store at `pending` and at `cut off`.
- **Sleeps:** an admin in mid-order, and a sponsor after its report at the gate.
- **`rekey` killed** at eight of its puts, after the fix. Its own device warned unless all was saved, and a second operator did once the key was on the store. A second `rekey` cured each.
- **Keepers:** no `done` while the keeper was off. An order for the keeper waited for a person, and held up no other.
- **Cards:** with the admin off, the card cut the target off, and the order said `pending`.
- **Detaching:** a waiting order said `detached`, one for the author was heeded, and after a new attachment all four reached `done`.

Known only by reading: an admin that sleeps between its look for a new charter and the act can take an old key's order after `rekey`, within the daily limit.
A second reading found that one unreachable earlier store [excused a failed last sweep](../tests/cases/organisation/long-dead-store-excuses-a-rekeys-failed-sweep.py)
of every other, so the `rekey` was filed as finished. Only the stores that missed the charter are excused now.
Also by reading: an order that is repeated, and reaches `done` during its first look, does not wait out the stores' staleness again before its sweep. It could miss a space that admitted its target in those seconds.
Not tried: more than 30 people, and more than one store for the organisation.
