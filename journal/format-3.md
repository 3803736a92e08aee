# Format 3

## The problem

A program of format 2 stops at a fact that it does not know. So five features had come to hide in other records' fields,
and pinned links could not hide at all: older keepers would have gone on following. Larger spaces will also need other
waits and places, which an older admin or mover would get wrong.

## The gate

| question | option | outcome |
|---|---|---|
| how to stop older programs | stop signs, a drain, and then a rotation, as [for format 1](upgrade.md) | Not built. Signs need their own spreading, repair and deletion (174 lines there), and a second drain. They would share names with the grants, so a late sign could replace one. |
| | grants under new names | An older program takes a missing grant for proof that nothing has changed. |
| | **the grant is the stop sign** | It names a store that does not exist, and holds the real homes in that store's credential. The upgrade is then an ordinary rotation. All that already spreads, repairs and drains grants covers it, for sleepers and the kit too. |
| where the format is written | a mark that older admins can parse | They would follow the chain past an upgrade whose signer had died, and hand its keys to older programs by a plain grant. |
| | **terms that they cannot parse** | No older program ever works in format 3. The price is that one cannot read that vote, and may decide another record if the upgrader stops before its grants. That is a fork like any other. |
| who upgrades | the first admin to run the new program, as for format 1 | One package update would stop every colleague, and leave older admins unable to revoke. |
| | whoever sees that all devices are new | Format 2 has no fact for that, and one drawer laptop would hold it up for good. |
| | **an admin's `cranny upgrade`** | It asks first if there are other devices, since the word also suggests installing a program. |
| a space of format 1 | to format 2, and then by hand | It would be stopped twice. |
| | **straight to format 3** | The new program cannot rotate in format 1, so that upgrade was never a choice. |
| an older program on a newer home | keep every row readable | It would still overlook new tables, such as those of held changes. |
| | **raise the device file's version byte** | All three releases already refuse that. |

Grants and terms are converted inside their serde code, so `crack` and the simulator's checkers cannot forget to look behind the gate.

## Remarks

| option | outcome |
|---|---|
| keep unknown facts aside, and replay them after an upgrade | Each kind needs code to apply it and to restate it in a snapshot, and an older admin cannot tell which are outdated. |
| **one table for all kinds, which features query** | Known and unknown kinds take the same path, so there is no replay to get wrong. |

The role and the rule of keeping are on the wire, because a reader that lacks the kind must accept and archive the same
things. Both are part of the key. Otherwise a demoted admin could replace its earlier word by one that claims a lesser role.

All remarks stay in memory, and only "the latest" ever drops one. They suit things that people do, and nothing that grows with saves.

## What moved

- **Notes on stores** are remarks. Their paths are still read, and written in format 2.
- **A database's bond** was meant to be a remark too. It became a typed attribute. A remark for each save would never be freed,
  every repack, restore and merge would have to restate it, and a reader that skipped it would show other files. One by
  content hash fails because two sides of a conflict often have equal main files. Bonds of format 2 are still known by
  their checksum, so one ordinary time in 10,000 still looks like one. No reader can do better, since the two are the same bytes.

## Uploads that name no owner

The list of holes said that a thief could claim an upload of the first release "until a closing archives it". It was for
good: a thief who hides the closing for a moment has a sleeper read its claim first. The first test missed that, because it
only failed the archive's pages, and a sleeper that knew of the closing never came to the claim.

Refusing all such claims after the upgrade would also refuse the owner, who releases or finishes its own then. So a later claim
counts until a firmer one is read, and no archive repeats a claim that lost. Two claims within format 1 cannot be ordered: both
are signed, neither names the other, and a get does not say when a name was put. That part is a limit.

## Checks

The cases whose names begin with `upgrade-` run the real older programs. One kills the upgrader after each of nine counts of puts,
and has an older admin change the keys meanwhile. The trace `upgrade` (seed 7301, 21 devices, from 0.2.0, one run) broke no promise in 987 saves
and two revocations.

## The frozen space

`crates/device/tests/fixture/v3` adds what only format 3 has: a bundle with its attestation, archived logs, stores for content only, a bond, a
pinned link, a link for a browser and a card. Its large file is 17 MiB of runs, so its blobs count as large and take 15 kB. It has no vault, no shards and no mount's spool.

A frozen space ages, so the tests were also run 400 days on. One of format 1 would have failed a week after its freezing, when a sponsor deletes
what is left of its invites. It now passes those two objects over. `faketime` is no way to age the card's test: it leaves files' times alone, so a directory
store takes its fresh temporary files for litter. Writing the fixture 400 days in the past showed that instead.

## Left open

An admin can commit an upgrade in the moment in which an older admin revokes it. A new program that followed it carries its remarks
back into format 2, and older programs then see none of that device's later writes until they are upgraded and an epoch is closed. This is by
reading. Nothing is lost, and newer programs see everything.
