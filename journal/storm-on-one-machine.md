# The whole storm on one machine

The aim was 2,000 running devices on 32 cores and 100 GB, with no database, connection or checked signature shared between them.
**They now fit the memory, and not the processors.** Each row is one run of a `--release` build, with the disks in memory, which makes a sync free.

| commit, trace | peak memory, of which disks | `cut off` | `done` | late | requests a second: a device; the busiest store |
|---|---|---|---|---|---|
| 60902f90, the first 130 s of seed 7101 | 85; 58 GB | 5.4, 6.2 s | 82, 90 s | 114,683 | 7.6; 6,030 |
| 4087d28d, all 300 s of seed 7201 | 96; 66 GB | 5.2 to 8.9 s | 109 to 272 s | 7.1 million | 9.9; 6,900 |
| 4087d28d, 1,000 devices for 150 s, seed 880417 | 33; 18 GB | 5.1 to 6.0 s | 29 to 59 s | 0 | 7.4; 2,740 |

Only the 30 s promise broke. The second run had not settled 150 s after its trace. During the third, the machine waited 2,400 s in all for
its host's processors, and devices reported six errors that were not looked at.

With 2,000, the devices took 26 to 29 cores from the first revocation on, and the stores 2 to 4. So those rows measure
what a crowd does when it is starved, and not the protocol's waits.

## Where a device's time goes

These profiles are of development builds, with a roster of 2,000 and 50 saves a second, over one revocation. The first had 100 running devices that nearly all wrote,
and the second 300 of which a third did.

| share of the processor time | 6440b94e | bd923987 |
|---|---|---|
| the database, with its encryption | 21% | 30% |
| signatures | 9% | 10% |
| allocation, wherever it happens | 12% | 12% |
| accepting manifests, with its part of those three | 35% | 56% |

No single function takes over 5%. Each device must apply every save, which is 100,000 manifests a second on this machine, at about 120 µs each.

## Wrong guesses

- I took memory for the wall, since it had stopped the first attempt. [Sorted runs](local-database.md#sorted-runs-in-place-of-the-tree) removed it, and saved no processor time.
- I expected polling in the background to leave a third of the cores free. But while revocations ran, gets of bulletins rose from 1,300 to 7,000 a second.
  It seems that a device which has fallen behind stops resting, and so feeds the overload.
- In the first run an admin took 23 s from a decision to its commit, in a process with 31 other devices. Admins now have processes of their own. That was not measured by itself.

## Not tried

The `dist` profile saves a fifth of the processor time. Beyond that: keep a device resting while it is behind, write fewer rows for each save, and try another allocator.
