# Upgrading from format 1

## The problem

Spaces written by 2dfd085 have a graph of epochs and no chain. They must open whole, with no content moved,
while some devices sleep and others still run the old program. That program counts a grant that it cannot
parse as absent, so it would go on reporting saves in an epoch that nobody reads.

## Options

| question | option | outcome |
|---|---|---|
| how to stop the old program | a last epoch that makes everyone read-only | Not built. It needs the old rotation's code, and the old program then tells its user to use the kit, which would start a branch of its own. |
| | **a grant whose commit is on a store that does not exist** | The old program gets no lease, so writes queue and the kit fails. Its error quotes the store's address, which says to upgrade. |
| what the chain starts from | a founding by the upgrading admin | Two admins would found two chains that cannot be compared. |
| | **the kit's endorsement of the settings** | Every device derives the same empty chain, so the first record is decided by ordinary ballots. |
| the order | rotate, and gather stragglers afterwards | Needs the merging of concurrent epochs that the chain is there to remove. |
| | **stop, drain, read, and only then propose** | One more drain, once. The record then lists a space that can no longer change. |
| a member that upgrades first | it queues its writes | Built first. It could not even fetch, because a device says what it holds before it does. Nor could it have asked to revoke its owner's lost device. |
| | **it saves beside the old programs** | It follows format 1's grants and commits, and only lets nobody in. |
| the version byte | raise it | It goes into every name, so all content would move. |

## Checks

`crates/cli/tests/cli/upgrade.rs` runs the real program of 2dfd085 beside this one: a writer that keeps
saving through the upgrade, two admins at once, a revocation under way, a sleeper and the kit across
rotations in both formats, a link, and a new joiner with an old sponsor. `crates/device/tests/fixture`
checks that no stored object goes.

The simulator cannot run the old program, so no drawn faults reach the upgrade.

## A wrong guess

The fields of the old local record were first copied in the wrong order. The sleeper's home opened all the
same, since those fields were empty there. Only the admin's home showed it.
