# Admitting a crowd

One sponsor admitted about 23 devices a second, and a space of 10,000 never finished joining. Each welcome held the whole chain,
which grows by about 100 bytes for each device. So the sponsor copied, signed, compressed and uploaded the square of the roster: 583 MB for 2,000.
Meanwhile each waiting joiner asked for its pickup and its answer twice a second.

| where a joiner gets the chain | verdict |
|---|---|
| from the commit and the logs | It cannot open the space until a chain admits it, and cannot read the logs until it has opened the space. |
| from a reserved upload | A move would take it from under a joiner that collects its answer days later. |
| from a place that one of the round's invites names | A round that is repeated would overwrite what earlier joiners were told to read. |
| **from a *preface* at a random place** | The signed welcome gives its place, key and hash. The sponsor deletes it when it forgets the last of those invites. |

A preface holds no key, and nothing that was decided after its round. Whoever joined in that round can delete it, and the others who have
not yet collected then need new invites. A sponsor that is lost leaves it behind, as it does its answers. Older programs cannot read a short
welcome, so only format 3 has them, and only where they spare the sponsor 64 kB.

A joiner now pauses for a quarter of the time that it has waited, from 0.5 to 4 s.

```sh
cranny-lab trace calm --seed 2 --devices 32 --absent 10000 --stores 3 --documents 40 --megabytes 1 --seconds 1 | cranny-lab replay - --dir /dev/shm
```

These are `--release` builds on a quiet 32-core machine, from "Enrolling" to "Catching up". That includes the 32 running devices, and a change of keys for their admins.

| absent devices | 6440b94e | 60902f90 | 4087d28d |
|---|---|---|---|
| 1,000 | 77 to 87 s, in three runs | 43 s, in one | 36 to 44 s, in three |
| 10,000 | not run | 111 s, in one | 129 s, in one |

**The causes were not measured apart.** Between the first two commits the last signer's ballot also lost its wait of S. And the lab offers about 2,000
joiners at a time from all its processes, where it had offered 256 from the sponsor's own. The joiners open the space, and do not catch up.

Two further changes were planned and not built. Overlapping a round's reading, deciding and answering was not needed for three minutes.
And each device still keeps an enrolment's 1.7 kB up to three times: in the manifest, in its proof, and as papers.
