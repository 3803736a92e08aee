# Seeds that stall

A model traced the failures of Progress and Delivery in a sweep of new seeds at `1110c933`. Each was replayed at `cf04aa18` too. A change to the engine
redraws the timings, so a seed that passes there does not show a regression. The probes below were temporary, and no checker was changed: all these seeds still fail.
Several were [traced further and fixed](seeds-at-eeab0ac9.md) later.

## A removed store that is wiped or damaged

A revocation stays at `cut off`, and says that a removed store was found empty. It names `store restored` and `store destroyed`.
The simulated user runs neither, since it heeds only `Blocker::Suspect`, and this comes as the trouble of another step.

| seeds | the removed store | at `cf04aa18` |
|---|---|---|
| `clones` 4104000459, 4104000724, 4104001910; `thief` 4103001371 | wiped | fail |
| `faults` 4101001515; `clones` 4104000178; `thief` 4103001073 | wiped | pass |
| `faults` 4101001063; `clones` 4104001802 | damaged | fail |
| `thief` 4103001627 | damaged | passes |

With a probe in which the user then runs `store destroyed`, all ten pass. Eight were also tried with `store restored`, and pass. So the simulated user is at fault where the store was wiped.
To [call a damaged store empty](bugs/removed-store-with-a-damaged-sign-is-called-empty.md) was the product's fault, and is fixed.

In 4103001371 and 4103001627 the first unfinished revocation waits for `LostHelper`, and names no trouble. The probe looked at every revocation for the store's name.

## A link whose side of a conflict is deleted

In `faults` 4101001627 and 4101003731, `faults --lenders` 4102000742 and `thief` 4103000035 a pinned link shows nothing. All four fail at `cf04aa18` too.
A probe printed each document's history. The shared version's only heir is a deletion, and another side of a conflict lives on.
The link is [meant to stop then](pinned-links.md), and its holder is told so. The checker is at fault: `due` wants content while any side lives.

## A journey that does not end

In `faults --lenders` 4102000378 and 4102001372 a traveller begins its last deletions and a home is wiped within seconds. Another home is silent in the second run, and requests fail at random in the first.
A probe showed that it gets past every check before them. The rest is read from the narration, and fits [a known fault of the product](bugs/travel-cannot-finish-once-a-restore-takes-its-farewell.md).
Both pass at `cf04aa18`.

## A demoted admin's request

In `clones` 4104001930, which fails at `cf04aa18` too, an admin revokes the one that has just demoted it. The kit's device revokes that one too, and says `done`.
The demoted device stays at `cut off`, and asks for an admin's `revoke`. By the code, that happens while its own request would put out a device that the kit's has spared.
`faults` 4101003831 has the same demotion and the same wait, on both builds. The simulated user does not repeat a `revoke` for this. This is only read, and it is not known whether a second one would end the wait.

## A device that is revoked as a store is removed

In `faults --lenders` 4102001696 a writer is revoked 4 s after a sound store is removed. The checker reports a vault that is not emptied, but a probe
showed what holds that up. The writer's cut-off stays `pending`, since the removed store "shows nothing of that device". With `store restored`, as that message says, the run passes.

The needless wait is the product's fault, and resembles [a known one](bugs/laptop-stopped-as-it-leaves-a-removed-store-holds-its-cut-off.md). No keepsake is put before the move ends.
Why the store lacks the writer's share was not traced. The seed passes at `cf04aa18`, which makes the same demand of a device's latest pickup.

## A recovery beside a destroyed store

In `faults` 4101003334, which fails at `cf04aa18` too, the kit is used after a store was declared destroyed, and its device takes 48 s to open. That device then pauses saving, and speaks of an
earlier use of the kit. An admin's `done` waits for it. The simulated user recovers again, and that does not open, because the destroyed store is unavailable.
This is only read. It is not known whether naming that store as destroyed would let the second recovery in, so either the product or the simulated user may be at fault.

## Late saves

| seed | what happened | with the deadline lifted |
|---|---|---|
| `faults` 4101002947, also at `cf04aa18` | One store is silent, 2% of requests fail, and two revocations are under way. A reader that has just joined warns of late news. | The save comes after about 42 s, and the run passes. |
| `clones` 4104000202 | Three copies of an admin's disk fork its chain. One lacks another's save, and gives no warning. | It still lacks the save after 55 s. It later stops as a copy, and the run passes. |
| `clones` 4104000673 | [Copies of an admin let in a writer](bugs/joiner-of-an-admins-copies-is-left-behind.md). | The save does not come. |

All three count against the product. None was followed to a line of code, or has a script.
