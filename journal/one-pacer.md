# One pacer

## How the problem showed

`rates.rs` went through a hand-written model of the store client. It now puts the real client, with seeded jitter, in front of the simulated store.
A harness then named the caller of each request: eight devices, ten requests a second, a save every 5 s at random, and a revocation.

A refusal pauses a device for a second. The read lease and the looks for a twin and at the seat each last two. So a save that needs about 12 requests took about 30, which
brought more refusals. Leases took a fifth of all requests.

## What changed

The refusal logic of `reach/thrift.rs` and `allowance.rs` became `allowance/pressure.rs`, for a whole account. The engine waits there through `Store::take_turn`.
Windows, `leeway`, `throttle` and the uplink are still apart, and there is no less code.

These are of the first form, dcae9e6d, on virtual time. Each row includes those above it. Between runs with only the jitter redrawn, the count of late runs moves by about five.

| change | runs with a late file | a run's slowest file, median | `cut off`, median |
|---|---|---|---|
| none | 32 of 32 | 79 s | 14 s |
| no early looks before a save, checks of the own log wait, renewals wait for their turn | 32 of 32 | 71 s | 8.9 s |
| a cut-off leaves its 15 repeated read-backs to the pass before `done` ([taken out](#what-it-took-to-merge)) | 31 of 32 | 53 s | 6.3 s |
| no reading ahead in mailboxes; **the harness now saves one file at a time on each device** | 32 of 32 | 48 s | 6.6 s |
| a save waits, for up to 90 s, while news is old or keys are new | 25 of 32 | 38 s | 6.2 s |
| longer rests for upkeep, and no further wait for urgent work after a pause | 16 of 32 | 30 s | 6.2 s |
| drains wait too, polls go on during a cut-off, and retuning | 17 of 48 | 28 s | 6.2 s |
| whoever revokes the sweeper takes its place | 13 of 48 | 27 s | 6.2 s |
| a reader with new keys reads the last board under the old ones | 6 of 48 | 26 s | 6.2 s |
| jitter after two pauses in a row | 14 of 48 | 27 s | 6.2 s |

The last row may be a loss. It was added since a device was held up for 16 s in one seed of `eight_devices…`, which then passed. That scenario was late on none of 80 new seeds.

Holding a save moves its wait in front of the acknowledgement: a save takes 12 s at the median and 72 s at p90. `done` takes about 260 s, against 380 s.

`rationed-store` with the real program, before the last three rows. These are single runs of development builds, side by side on a busy machine.

| seeds 51, 52, 53 | late files | `cut off` | write to file, median; worst |
|---|---|---|---|
| 39186df2 | 67, 23, 7 | 67, 50, 42 s | 52, 45, 34 s; 119, 83, 85 s |
| with the pacer | 2, 0, 1 | 17, 18, 10 s | 30, 31, 22 s; 93, 60, 85 s |

## What it took to merge

**A cut-off keeps all 16 read-backs.** They are what catches a store that is stale for only some answers, and `cut off` is claimed on them. That costs 3 s at the median.
Two scripts of `rates.rs` then failed, and a third passed on only three seeds in four. The counts are of seeds from 100 up, or from 1 for the first row.

| change | scenario | before | after |
|---|---|---|---|
| The sweeper goes on while it is refused at all. | the sweeper is gone | 4 of 100 late | 0 |
| Chance may refuse 14%, and three in a row, where it was 10% and two. | one in twenty refused: `done`, median and p90 of 32 | 95, 123 s | 84, 101 s |
| the same | a revocation among saves: late runs of 64; median `done` | 24; 249 s | 21; 218 s |
| One jitter for all of a device's requests, and the cut-off's second pass waits for new keys. | a revocation after the saves | 4 of 100 late | 4 of 150 |
| A refusal by chance holds nothing off and halves no window, whatever came before it. | one in twenty refused: median, p90 and worst of 32 | 92, 120, 146 s | 86, 102, 120 s |

The store's log showed the first cause. Once sweeps are shared, refusals are rare enough to pass for chance, so the sweeper stopped after 90 s and told nobody. Readers that had
just been refused waited for its board. Keeping every device in for as long did no better, and would slow news on a store that is only flaky.

The fourth row came of a third failure, after an unrelated change had redrawn the timings. A revoker was refused at the same late moment of three seconds running: each of its 20 waiting
requests drew its own jitter, so the earliest undid the rest. The gain is within the noise, so **`eight_devices…` still fails on about one seed in 30, and passes partly by its draw.**
The next redraw gave 121 s with one in twenty refused, which led to the last row. [That bug stays open](bugs/revoke-is-slow-on-a-store-that-often-refuses.md).

The scenario among saves is an expected failure, and now judges its cut-offs after its last seed, since a slow one came before the late file that it expects.
So it never reaches that check, which two of its twelve seeds miss with 16 and 19 s. `limit_a_cut_off_among_saves…` makes it instead.
Later none of its 60 seeds was slow, which looked like a cure. But of seeds 70 to 209, 23 had a late file, and 10 of the rest a cut-off of 15.1 to 31 s. So it now searches up to 210.

dcae9e6d also brought back the look for grants beside a small save's blob (cb8b9664). With it `clocks_that_are_hours_apart…` cost 7.9 requests a second where 6 are allowed, so it stays out.

None of these shortened the cut-off among saves beyond the noise, so none was kept. Runs with a late file, and with a cut-off over 15 s, of 96:

| attempt | late | slow cut-off |
|---|---|---|
| none | 30 and 34, on two builds | 12 and 11 |
| other work also waits until the request is saved | 22 of 64 | 5 of 64 |
| the revoker's other requests wait 200 ms after a pause | 53 | 9 |
| 400 ms, but not during the rotation | 45 | 2 |
| 400 ms, but not polls | 35 | 9 |
| the read-backs go four at a time | 29 | 9 |

The fourth attempt buys `cut off` with late files. A cut-off is some 35 requests, and the other devices cannot know of it. So 8 s at every seed needs turns that devices agree on.

## With the real program

`rationed-store`, single runs on a machine with a load of 60 to 260. The first two rows are development builds, and the last is a release build.

| build; seeds | late files | `cut off` | `done` |
|---|---|---|---|
| before the one jitter; 7101 to 7103 | 1, 1, 0 | 27, 38, 12 s | 112, 128, 115 s |
| with it; the same | 0, 0, 0 | 24, 28, 16 s | 105, 113, 112 s |
| 77af2997; 7201 to 7203 | 0, 0, 0 | 13, 24, 17 s | 107, 107, 109 s |

In the last row a write reached the other folders after 22, 22 and 32 s at the median, and 55, 64 and 91 s at worst. Most of that is now before the acknowledgement, where
the promise does not count it.

## What did not help

- Longer hold-offs for saves made everything later, since sweeps and looks for grants have that urgency too.
- Strict priority within a device made no file earlier.
- A slower recovery of a move's pace more than doubled `done`, for few late files less.
- Without the long epoch lease, late files doubled. So a flaky spell still slows a later revocation. A flag for each device, with write-once names for raising and
  lowering it, could end that in format 3. It was not built.
- Taking a refusal for chance unless another came within 3 requests, and not 20, shortened the slowest `done` with one in twenty refused from 131 to 103 s over 16 seeds. But a real limit then went
  unnoticed in three tests.

## Not pacing

- The overload scenario failed on one of 80 seeds (250), with 15 relays at once. It refuses no request, so none of this touches it.
- With one home wiped and another out, one share of a pickup is left, and a write may be on neither store that answers. No pacing cures that.
