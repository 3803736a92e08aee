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

## Each direction needs its own yes

At first only the device that showed the code asked anything, and the tie then worked both ways. So a
stranger's code, once typed, sent them every space with admin rights. The words were no defence: they
prove that two screens belong to one meeting, and not that both devices belong to one person.

| option | what goes wrong |
|---|---|
| pairing is one-way | A space founded on the laptop never reaches the desktop, which is where it could be revoked from. |
| ask before sending the hello | The other device has no name yet, and "no" leaves the user with nothing. |
| ask for each later space | `run` has nobody to ask. |
| **ask once, after entering, for present and later spaces** | Chosen. "No" still pairs, one way. |

A tie from before this has no answer on record. The side that typed the code therefore stops giving.

The new device gets `writer`. The same default in the other direction would leave a space that was
founded on the laptop with the laptop as its only admin, so that direction keeps `admin`.

## A passphrase moves the pickup

Sealing the device file by rename left the unsealed one in freed blocks, where it still opened the
pickup. Overwriting it first would reach one of its many earlier versions, on some file systems, and no
snapshot. So the device moves its pickup and destroys the earlier ones, as travel does. The debt is
written in the same replacement as the seal, so a crash or an outage cannot lose it. The price is that
backups of the home from before the passphrase no longer open.
