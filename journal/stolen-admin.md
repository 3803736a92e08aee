# Ways back in for a stolen admin

The cracker and the simulator's vandal only read, delete and replay. Neither signs anything. So a
model read the engine with another question: what could a thief *sign* with an admin's keys, before
anyone revokes it, that would still work after `done`?

It found six answers. Each has a test that fails without its fix. They are in `crates/sim/tests/sim/back_doors.rs`, and run with
`cargo test -p cranny-sim back_doors`.

| the thief | what happened | the fix |
|---|---|---|
| names their own recovery kit or warden key in an epoch | Honest admins copied the settings forward, and granted every later key to the thief. | The space's id is the hash of its kit, and the kit signs the settings. |
| adds a device with no sponsor | No revocation took it in, since that follows sponsors. | The kit signs each such device. |
| lists an admin that was never enrolled | That admin's epochs claimed to exclude the stolen device, so honest devices wrote in them. | Nothing is written under an issuer that is not in the roster. |
| enrols an accomplice with the clock set back, and archives it | `--since` spared the accomplice. | Only a newcomer believes an archive's date. Others use the time when they heard. |
| issues an epoch after `done`, to a device that slept | The sleeper accepted the thief's manifests. | Once a trusted closing excludes a device, its manifests in contested epochs are refused. |
| keeps issuing epochs | Each had to be merged and drained, so `done` could be put off without end. | The same closing stops the polling for its grants. |

## Options that were dropped

**Comparing the settings with the reader's last epoch** is simpler than a signature, and was the first
plan. It fails for the recovery kit, which has no last epoch, and it cannot tell a root that the kit
added from a thief's once the kit's own commit is deleted. An endorsement makes `Epoch::is_valid` a
pure function, for 86 bytes each.

**Dating an enrolment no earlier than the reader's last contact** was the first fix for backdating,
and passed its test. In that test the honest admin went offline after the theft. With the admin away
since before it, the accomplice was spared again. The test now has both cases. The price of the final
rule is that an admin that has been away revokes too much.

**Distrusting every epoch from an unknown issuer** looked right, and would have made things worse. A
device that slept may not know the honest new admin, while it does know the stolen one. So an unknown
issuer's epoch still contests others, and is only never written in.

**Discarding a rival epoch once the honest closing is read** would end the last attack on a sleeper:
a thief who revokes the revoker. But two honest admins that revoke each other both write closings,
and devices would split by which they read first. A sleeper that meets this stops saving and says why.
[The security page](../docs/design/security.md) states that limit, and a test pins it.

## What the exhaustive model added

`crates/model` visits every schedule of a cut-off (1,082,400 states) and of two admins' rotations,
drains and moves (5,276,039 states). Leaving out any of 11 steps breaks a promise. The command is
`cargo test -p cranny-model -- --nocapture`.

An early run broke `done` in 43 steps. The design said that *writers* avoid an epoch that a revoked
device holds, and the model let an admin put a closing there. A closing is a write too. It also
showed that a device's wait after announcing a new pickup matters only when the lease is shorter than
the staleness: with a longer lease, leaving it out broke nothing.
