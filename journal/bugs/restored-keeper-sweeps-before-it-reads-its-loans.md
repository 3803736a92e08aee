# A keeper whose disk went back left a recalled loan on a restored store

- **Found by:** the simulator, in [seed 9712761](../seeds-before-0.4.0.md#a-recalled-loan-comes-back) of `faults --keepers`. A model traced it.
- **How it showed:** One store and the only keeper's disk both went back. A recalled loan's old place stayed on that store, and `moved` was said.
- **Cause:** There were two. A keeper left its own vault to its counts, which show nothing once its disk has gone back too. And a sweep read the ledgers only before a keeper's first recall, so it missed the loans that the disk had forgotten.
- **Wrong guess:** That the first was all. With only that mended, the keeper swept the store and the seed still failed.
- **Fix:** An emptied epoch's marker or commit on a store now [asks the keepers](store-restored-exits-0-before-a-keepers-part.md), this device included. Each sweep reads the ledgers first. If a home is out, it deletes what it knows of, and does not end.
- **Cost:** One reading of the ledgers for each sweep. A marker that comes back has a keeper read the vault once.
- **Tests:** `a_keeper_whose_disk_went_back_too_sweeps_a_store_that_shows_emptied_epochs` in `crates/sim/tests/sim/races/lending/asks.rs`. The seed passes. It was not shown on the real program.
