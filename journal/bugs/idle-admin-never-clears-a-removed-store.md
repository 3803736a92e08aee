# A running admin of an idle space never clears a removed store

**Found by.** The simulator's scripts.

**How it showed.** Once a pickup's move took S longer, a removed store was still not cleared after ten minutes.

**Cause.** A retirement rings no bell. The admin had read it only because it was still watching the logs after the change of keys.

**Fix.** Before each try, it reads the logs of the devices that seem to need the store.

**Cost.** A read of those logs, at doubling intervals.

**Tests.** The scripts of `removed_stores.rs`.
