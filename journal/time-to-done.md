# The time to `done` on the agreed chain

## The problem

The chain puts a ballot before each rotation: one wait of S for the admin that signed the last record, and
two for any other. The first build that ran on it took 47 s to `done`, where 2dfd085 takes 35 to 38.

All runs are `trace storm --seed 5 --devices 200 --stores 12 --seconds 150`, with development builds, on
8-core machines with their disks in memory. Cells are the worst of the five revocations in each run.

## Where it goes

One revocation by the last signer, from time stamps in the engine, with the first row of changes below:

| step | seconds | forced? |
|---|---:|---|
| request and ballot | 3.8 | S; 2S for another admin |
| grants and commit, then their third copies | 2.1 | two round trips |
| drain | 14.0 | 2S + E |
| read the logs, and close | 1.5 | two round trips |
| helpers hear of the job, copy and delete | 3.0 | |
| wait S, read back, report | 3.2 | S |
| the admin hears the last report | 2.9 | no |
| delete the markers, wait S, read back | 4.7 | no |
| **`done`** | **35.2** | about 22 with this ballot; 25 for another admin |

## What each change gained

Each row adds to the one above. Most have one run, so differences under 4 s may be noise.

| change | 40 ms links | 150 ms links |
|---|---:|---:|
| 2dfd085 | 34.8, 38.3, 35.5, 36.7 | 138, 127, 102 |
| the chain, first build | 47.2 | 226 |
| repeat slow deletions and read-backs; poll helpers sooner; read the logs wider | 44.2 | 134 |
| markers go once every piece is deleted; a job goes on during a rotation | 40.6 | |
| a move does not wait for a clean epoch; slow grants are repeated | 36.8 | 138 |
| a save waits only for the revocations known when it was asked for | 36.2, 43.5, 36.5 | 118, 123 |
| **main:** the first build, with only the changes that end starvation | 45.4, 44.3, 46.4, 41.7, 45.9 | 201 |

So all the changes together only win back what the ballots cost. With S = 0 they took 20.0, 19.6 and 19.9 s, and 2dfd085 19.9, 19.7 and 21.9. With 100 devices on 350 ms
links and S = 7 s it took 341 s, against 335. `storm-twenty` at 200 devices took 61 s, against 76 for 2dfd085 and 81 for main.

**Main has only the changes that end starvation:** those to a job, a move and a save. The rest is speed work,
which waits until no [wrong answer is open](holes.md#open). It is commit 13d5175, merged without its changes.
Cherry-pick it. It was measured before a reviewer's two corrections and two rebases, and has not been swept since.

## Wrong guesses

- That the drain and the ballot were all that mattered on slow links. Moves stalled for 8 s at a time, because
  the next revocation had been asked for and its ballot was not over. Saves stalled for up to 41 s in the same way.
- That the read-back of the markers and the look for a restored store could simply run side by side. A restore
  between them would lose its marker and be missed, so the look is repeated if a marker came back.

## Not tried

| idea | would gain (estimate) | why not yet |
|---|---|---|
| a hold under each device's grant name, put with the first vote | 4 to 8 s | Every save stalls meanwhile, and it needs the model. A shared hold will not do: a thief erases it. |
| a short epoch lease for puts only | 4 s | A reader's longer lease must then hold `done` back, and slow links raise more flags. |
| copying during the drain | 2 s here, more with large files | |
| looking at a leaving admin's hearsay during the drain | up to 26 s on 150 ms links | |
