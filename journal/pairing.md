# Pairing, travel and the lock

## Problem

One pairing must bring in all of a person's spaces, later ones too, without giving a thief a way
around a revocation. These options were weighed by argument, and only the last was built.

| option | what goes wrong |
|---|---|
| one code holding an invite to every space | It misses later spaces, and outgrows a QR code. Whoever sees it gets in before any words are compared. |
| a hidden personal space that carries invites | A thief enrols a device in it through the stolen laptop. Honest devices then sponsor that device everywhere, so `revoke --since` no longer finds it. It is also one more space to poll, rotate and move. |
| **a mailbox between each two devices that have met** | Offers follow only edges that the owner confirmed on that very device. A thief's device has the laptop as its sponsor in every space, which the engine already handles. |

The price is that losing the middle of a chain of pairings splits it, until the ends are paired.

## What the tests found

A laptop was offered a later space and asked to enter it. `revoke` then opened every space and ran
its duties, one of which admitted the laptop, after the revocation had found nobody there. So
`revoke` now withdraws a device's invites before it takes its final look at the roster, and ending a
link revokes a device that took up an offer meanwhile. An invite made by pairing admits only the
paired device's tag, so a thief cannot use it under another name.

## Six words

The words cover the new device's public key and names. Someone who sees the code can read the hello
and try names until the words match. Four words are 44 bits, which is within reach. Six are 66.

## Travel does not revoke

Revoking the traveller would move the whole space before every trip. Deleting only its local files
would leave a device file that a forensic tool could bring back. So travel destroys the pickup, as a
cut-off does, and leaves the roster alone: a later revocation still rotates and moves. The cost is
an old entry that holds back garbage until it is revoked.

## The lock starts a new process

Keys are wiped when dropped, but database rows that held them are ordinary freed memory. A wiping
allocator would tax every transfer, and miss stacks and SQLite's cache. So `lock` makes the daemon
`exec` itself. A search of a daemon's memory found a file's title 17 times before `cranny lock` and
never after. The command took 46 ms.

Locking before suspend is a systemd unit ordered before `sleep.target`. Listening to logind would
need no root to install, and would add a D-Bus client. The unit has not been tried on a machine that
really sleeps.

## One process holds a home

Every command must work with or without the daemon, and beside a `revoke` that lasts hours. Waiting
for a lock fails the second need. Starting a daemon unasked would leave keys in memory that the user
does not know of. So whichever command comes first serves the others, and its own command is a client
too. When it ends, long commands start over under the next one. They were already safe to repeat,
since they must survive a crash.
