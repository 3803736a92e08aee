# Handing out keys without compare-and-swap

## The problem

A thief with live keys can delete or forge anything whose name derives from the old epoch, so news
of the new one has to travel under names that the thief cannot compute. Admins act concurrently, and
devices sleep through many rotations.

These options were weighed on paper. The chosen one is checked by the model and the simulator.

| where a device looks | why not |
|---|---|
| One overwritten mailbox for each device | A late put brings an old grant back, and any admin can delete it. |
| Under the pair secret and the parent epoch | Two admins branch and both die. Each device polls only its own branch's children, so the two halves never meet. |
| Under the pair secret and a counter for that pair | The counters live in the admin's database. A restored admin reuses one. |
| Under the pair secret and the admin's own rotation number | Chosen. The number is in every commit, so both sides can recover it. |

The price is two gets for each admin at each renewal of the epoch lease, which is why that lease
grows with the space. A key tree would shrink a rotation's 2,000 puts, but they take a few seconds,
and a tree's nodes would be names that a thief knows.

## What changed on the way

- Grants were to be deleted once acknowledged. A device restored from an older backup would then
  find no next grant, hold its lease for ever, and report writes to a dead epoch as saved. They now
  stay: 1.5 KB a device a rotation.
- Deriving the key from the rotation number would let a restored admin resume with no record. But
  the first attempt may have given that key to the very device that is now being revoked. The admin
  stores a draft instead, finishes it as it was, and rotates again.
- Two admins that revoke each other were to be settled by whoever a device heard first. That splits
  the space for good. Contest is now a function of the tips alone.
- The simulator found that a device missed by the rotation that named a new admin never looked for
  that admin's grants. See `holes.md`.
