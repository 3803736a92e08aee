# Why a device that starts with its stores out shows nothing

With no `cranny run` that has the space open, and the stores out of reach, `ls` fails, a mount stays closed, and `revoke` cannot say whether an earlier revocation holds.

All three need the space's database. Suppose that the disk alone could open it. A copy of that disk could then do so too, with no request that a revocation could refuse.
So the key has to be in the stores, and a process that cannot reach them has only what the disk keeps in the clear. Keeping titles or revoked devices there would give them to a thief.

The commands exit 75 and name the store. A `run` that had the space open before the outage goes on answering `ls` and `devices`.
