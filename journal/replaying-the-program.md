# Replaying the real program

**The problem.** Tried from outside, the first release said `SAFE` over unsaved edits, took a minute to
place files while one store was silent, and put a blob again after `done`. The replay passed on the
same code. It was blind in three ways:

| it | so it could not see |
|---|---|
| drove the library, and never asked `status` | anything that the program tells a user |
| ended the 30 s at the catalogue | a file that came long after its name |
| failed a store by killing it, which refuses at once, or by freezing it for 9 s | time-outs that stack, retries, and rate limits |

## How to know that an edit was unsaved

| option | catch |
|---|---|
| Compare `status` with the `saved` lines of `run`. | Both are the program's word. |
| Kill the device after each `SAFE`, and see what arrives. | One sample for each kill. |
| Add a member that runs the library and reports what it reads. | It sees a save seconds later, and it would relay and move for the build under test. |
| Keep the encrypted records in the stores' logs, and decrypt them afterwards with a member's keys. Chosen. | It knows the stored format, in one file (`replay/tap.rs`). |

The logs date the second copy of each manifest to the microsecond, and give the history that the
checker already used. So the checks of loss, chunks, links and revocations serve both kinds of replay.
The program needed no new hook, so any build of format version 1 can be judged. It does not tell its
heads, so catalogues and sequences are judged throughout only with the library.

A device goes offline by having the stores hang up on its label. A proxy for each device would have
changed how the program connects. `create` picks home stores by probing them, so stores are flawless
until it has, or one chance throttle would have moved a home out from under the trace's faults.

## Each check, on the first release

`cranny-lab trace NAME --seed 1 | cranny-lab replay - --program OLD`, where `OLD` is the `cranny` of
2dfd085. One run each, on a busy 32-core machine.

| check or fault | trace | result |
|---|---|---|
| `status` | `faults` | 25 edits called saved too early, in 1,930 answers. The library's replay of this trace had always held. |
| | `same-files` | 15, by up to 20 s |
| files; a silent store | `silent-stores` | 83 files late, the longest after 66 s. 53 false `SAFE`, some over edits that never reached a store. |
| 503 with `Retry-After` | `busy-stores` | 25 files late, the longest after 75 s |
| | `retried-puts` | After `done` the thief opened a document, put again 2.7 s after the claim. |
| no rate | `rationed-store` | Saves took up to 128 s, 5 files were late, and `cut off` took 74 s. |
| no room | `full-stores` | `cut off` took 58 s. 9 files saved just before came 60 to 70 s later, since no relay could put its board. |
| the kit | `recovery --seed 76757` | The new admin was locked out, as with the library. |

Three checks found nothing in those traces, so each got a trace of its own, of two devices and a few events.

| check | trace | on 2dfd085 | now |
|---|---|---|---|
| bytes that nobody wrote | Both devices change one line of `data.json` at once. | It merged the two, on both devices. | holds |
| damage after a compaction | The admin saves twice a second and compacts, and every answer is 3 s stale. | `cranny check` called eight or more whole files damaged. | holds |
| a folder that goes back | One file is saved three times. | Holds. With a planted fault, which fetches the first version in place of the third, the check fails. | not run |

We found no way to make that release place an ancestor. It places only live versions, one job at a time for a
path, and where a parent and its descendant are both live the longer line of edits keeps the name. Its authors
did see their lines go back, but to a concurrent version, which this check allows and `tests/merging.rs` does not.

A second planted fault had a compaction free live blobs. The final audit failed, and `cranny check` said nothing,
because it passed over whatever was marked freed. It now names a live file whose blobs are.

**Wrong guesses.** It took five tries to make the old program repeat a put. A `Retry-After` of 60 s was
past its patience, so it gave up. Then the first 503 went to a get or to a ring of the bell, which
paused the store before the upload. The user's own `get` of an unfollowed name delayed the write past
the throttling. And a put that came again after 14 s was removed by the move's read-back. The trace now
throttles only the upload, for 23 to 28 s.

## What it found afterwards

Once `status` was mended, no replay had a false `SAFE` again. In a space where every other device ran the
old program, the only ones were on those devices. That is the control for the check itself.

| trace | finding |
|---|---|
| `compact-faults --seed 76757` | `cranny check` called a file damaged. Its blob was 1.3 s old, and all three copies answered with a stale 404. |
| `faults --seed 76757` | No device held a lease while one home was back empty and another was out. |
| `full-stores` | Relays could not put their boards. With that mended, a colleague's version still waits behind the reader's own unsaved edit. |
| `rationed-store` | Six of the ten requests served each second were gets that found nothing, and puts got 0.4. |
| `lost-disks` | One failed put in a hundred fails a whole `check --repair`. |

On the agreed chain, it found four more:

| trace | finding |
|---|---|
| `upgrade --seed 1` | An older program's stop sign was on two homes. One lost its disk, and the program said `saved` in an emptied epoch. Signs now go on every home and are put back, and that seed holds. |
| `storm-twenty --devices 64 --seconds 150 --seed 41` | With a revocation every 6 s, nobody could save for up to 41 s. Mended. |
| the same | An admin withdrew a revoked device's grants, and 1.4 s later published an earlier rotation with a grant for it. The thief opened that after `done`, and it led to nothing. |
| `storm-forty --devices 84 --seed 76757` | Forty `cranny revoke` commands beside one `run` starved that device, which read no more news. The library's replay held. |

The cracker had lost format 1 with the chain, so a device stolen before an upgrade had no check until `upgrade`.

Three more came from [the folder](restored-disks.md) and from checks:

| trace | finding |
|---|---|
| `lost-disks --seed 90417` | A file that was renamed on a restored disk got its old name back, under `SAFE`. |
| `full-stores --seed 90417` | A colleague's version waited behind the reader's own save for as long as the stores were full. |
| `storm-relays --seed 90417` | Six files were late, once, and the record was not kept. Seven more runs of that build and seed held, so the cause is unproven. Saves that wait for new keys could take every place from downloads, which a scripted test showed and which is mended. |

The checker was wrong twice:

| flag | cause | change |
|---|---|---|
| none, over a revocation that was never reported `done` | Its revoker was dead, which excused it. `status` on another admin does not list it. | After `cut off`, any admin must finish it. Admins also run `devices`. |
| `went_back`, with the library | It reports a placed file some milliseconds late, and the user had edited it in between. | That one report is skipped, for a second, and only with the library. |
