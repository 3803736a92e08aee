# The storm makes news late

**Found by.** A comparison of 2fd7aa6e with 0.3.0 on a new seed, three runs each in turn, on a quiet machine of 32 cores.

**How it showed.** Each run of the storm of 1,000 devices had late sightings: 90,208, 1,496 and 34,658. 0.3.0 had none. The last two revocations ended together,
and the runs took twice the processor time. Nothing was lost, and no answer was false. [Performance](../../docs/performance.md#since-030) has the figures.

**Cause.** Not known. Earlier builds kept the promise on other seeds: 2ab312a1 on 662811, and bc73dba9 on 774093, with `done` in 34 to 37 s. Neither ran this seed, so it is open
whether a later change is at fault, or whether this seed is the first for which reading each copy back overloads one machine.

On virtual time, where bytes and processor time cost nothing, cf04aa18 and 2fd7aa6e do not differ at 150 devices. Both make about 130,600 requests, say `done` in 15 and 17 to 18 s, and have nothing late:

```sh
cranny-lab census --seed 5 --devices 150 --rate 5 --revocations 2 --calm 10s
```

**Open.** No fix was tried, and no test shows it: it needs a whole machine. The next step is to run this seed at cf04aa18.
