# A pin was "all fetched" after a power cut had emptied it

**Found by.** The tester of the mount, a model.

**How it showed.** Offline, the pinned file gave an I/O error.

**Cause.** The cache synced nothing, and counted a file by its name.

**Fix.** A pinned blob counts once it has been read through and synced. Its file is then made read-only, which tells later runs. A pinned blob that is removed
later is fetched again within seconds.

**Cost.** One read and two syncs for each pinned blob, once.

**Tests.** [`pin-is-called-fetched-after-a-power-cut`](../../tests/cases/credentials/pin-is-called-fetched-after-a-power-cut.py).
