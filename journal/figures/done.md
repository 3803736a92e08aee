# The data of the chart of `done`

![Time to done against devices and against saves](done.svg)

`done.py` draws it from this table. Each number is the slowest revocation of one run, in seconds. A line joins the medians, and a bar shows their range.
Builds are `--release`, on 32 AMD EPYC cores with disks in memory and S = 3 s, unless a row says otherwise.

```sh
# two; with --writers 5 for six devices. One version's four sizes ran side by side
cranny-lab trace revoke-under-load --seed 940201 --devices N | cranny-lab replay - --dir /dev/shm --settle 150s
# storm. One version's 100 and 500 ran side by side
cranny-lab trace storm --seed SEED --devices N --seconds 120 | cranny-lab replay - --dir /dev/shm --settle 150s
# saves
cranny-lab census --seed 940207 --devices 8 --writers 8 --rate 20 --bytes 1000 --revocations 1 --warm-up 1s --calm 305s --loaded N
```

| panel | line | size | seconds | source |
|---|---|---:|---|---|
| two | 7dbea82 | 6 | 19 | [The baseline](../baseline.md): its own trace of that name with seed 1, on eight cores |
| two | 7dbea82 | 20 | 24 | the same |
| two | 7dbea82 | 100 | 40 | the same; with 200 it did not start |
| two | 0.3.0 | 6 | 20.0 | 1c8888ea |
| two | 0.3.0 | 20 | 16.1 | |
| two | 0.3.0 | 100 | 19.3 | |
| two | 0.3.0 | 200 | 19.0 | |
| two | 0.4.0 | 6 | 19.7 | 1fd47f21 |
| two | 0.4.0 | 20 | 13.7 | |
| two | 0.4.0 | 100 | 16.0 | |
| two | 0.4.0 | 200 | 16.1 | |
| two | floor | 6 | 11.5 | The protocol's waits, and twelve round trips of 40 ms |
| two | floor | 200 | 11.5 | |
| storm | 0.3.0 | 100 | 23.3 | 1c8888ea, seed 940202 |
| storm | 0.3.0 | 500 | 22.3 | the same |
| storm | 0.3.0 | 1,000 | 25.4, 26.6, 26.6, 27.5 | The first is of seed 940101, and the others of an earlier day. |
| storm | 0.3.0, many | 2,000 | 43 | [77af2997, shortly before the release](../crowds.md): 19 machines, and 300 s of the storm |
| storm | 0.4.0 | 100 | 17.3 | 1fd47f21, seed 940202 |
| storm | 0.4.0 | 500 | 18.7 | the same |
| storm | 0.4.0 | 1,000 | 23.2, 22.2, 21.3 | 97a29e2d, seeds 940101 to 940103 |
| storm | 0.4.0 | 2,000 | 49.6 | 0bc9d3bc, seed 940302, with `--seconds 150`. It fills the machine. |
| storm | 0.4.0, many | 2,000 | 33.4, 98 | [The same on 17 machines](../lived-in-at-full-size.md#the-storm-of-2000). In a third run no `done` came, so 98 is the median. |
| storm | floor | 100 | 15 | [The count](../where-the-time-goes.md#the-limit), which is for 2,000 and so a little high for fewer |
| storm | floor | 2,000 | 15 | |
| saves | 0.3.0 | 1,000 | 17.2 | 1c8888ea, whose `done` asks for a sample of the old names, and so could be false |
| saves | 0.3.0 | 10,000 | 16.4 | |
| saves | 0.3.0 | 100,000 | 17.5 | |
| saves | 0.4.0 | 1,000 | 23.1 | 1fd47f21, which asks for every name. The saves are five minutes old, so none of their [names has ended](../names-that-end.md). |
| saves | 0.4.0 | 10,000 | 25.6 | |
| saves | 0.4.0 | 100,000 | 55.8 | |
| saves | floor | 1,000 | 11.5 | as for two |
| saves | floor | 100,000 | 11.5 | |

The first working version has no census, and cannot run the storm's sizes.
