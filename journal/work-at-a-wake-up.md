# Work at a wake-up

## The problem

In the storm of 1,000 devices, 237,218 sightings were late and `done` took 82 s, where 0.3.0 had none and took 27 s. One `perf record -a -g` showed 47% of all processor time in the parser of store URLs.

Every change of a space's standing wakes all 41 duties, about 60 times on each device in two revocations. One of them, `Credentials`, asked at each wake-up which of the 100 stores share a server. It asked that of each pair, copied all the stores for
each store, and parsed both URLs for each pair. The simulator could not show it: processor time is free on virtual time, and its connector parses nothing.

## What each duty cost

A throwaway patch read the thread's processor clock around each duty's first poll, in

```sh
cranny-lab census --seed 7 --devices 16 --absent 984 --writers 8 --rate 10 --stores 100 --latency 40ms --warm-up 30s --calm 20s --revocations 2 --gap 27s
```

It was one run of a build for tests, on a busy machine, and with no URL parsed.

| duty | µs at a wake-up | why |
|---|---:|---|
| `Credentials` | 1,814 | each pair of stores; twelve copies of the list of stores |
| `Clear`, `Admit` | 172, 106 | their own work, during moves and joins |
| `Volunteer` | 105 | asks each store's client how it overwrites; during a move, counts who is awake |
| `Omissions` | 102 | `must_leave` compared each pair of an epoch's stores, even with the same epoch |
| `News`, `Heirs`, `Govern`, `Litter`, `Sweeps`, `Drain` | 67 to 27 | mostly `must_leave` again. `Govern` went through the whole roster on the admin that issued the epoch |
| the other 30 | 22 or less | |
| recomputing the standing, which precedes most wake-ups | 329 | the whole roster, once anyone is revoked |

## Options

| option | result |
|---|---|
| Remember each URL's server in the connector | Done. By itself it leaves the 1,814 µs above, since that figure has no parsing in it. |
| Group the stores by server at each wake-up | Linear only while servers differ. A hundred buckets on one endpoint would still cost 10,000 database reads. |
| Look only when the epoch changes, and then sleep for the pause between trials | A neighbour that came back would wait out that pause before a link could be shared. |
| **Keep the list of logins that still await a trial** | Done. It is found anew when the stores change or a finding is withdrawn, and is empty otherwise. |
| A signal for each duty, so that only those concerned wake | Not built. Each of about 70 places that wake duties would have to name the right ones, and a missed one is a hang. What is left to gain is under 1 ms for each wake-up, or 0.05% of a core. |

Besides that, duties no longer copy the stores to look at them, and `must_leave` and `close_due` lost their scans.

## The check

`crates/sim/tests/work.rs` counts allocations, which do not depend on how busy the machine is. It fails if ten times the stores or devices cost half as much again.

| allocations to wake every duty of a writer | 10 stores | 100 stores |
|---|---:|---:|
| before | 953 | 23,183 |
| with the list of untried logins alone | 644 | 2,804 |
| with no copies either | 373 | 373 |

**A wrong guess.** I first counted allocations for each received save. They were 3,317 and 3,458 before the fix, so that test would have passed: a plain save wakes no duty. The wake-ups come from movers' reports, pickups and remarks.
With ten times the devices a save did cost four times as much, but that is the reader asking for other devices' logs while it waits, and no duty.

A count of allocations misses a scan that allocates nothing. So I also profiled 12,000 wake-ups among 600 devices and 100 stores. Nothing in it went through the devices.

## What is left

- The standing is recomputed from the whole roster at each report of a mover, which does not change it.
- A device that has logins of its own for many stores on one server still pairs each with each store.
