# Heirs: when the revoking admin dies

## The problem

Only a death during the ballot had [been made short](shorter-waits.md#taking-over). Later, the other admins served fixed waits: 23 s before a rotation of their own, or 20 s for
the dead one's pieces and 40 s more to finish its job. I expected 56 and 66 s. The census showed up to 181 s, because the patience with a helper triples once a job is a minute old.

## The options

| option | verdict |
|---|---|
| Shorter fixed waits. | No wait suits both nine devices and 2,000 grants. |
| Signs of life, and then a rotation by the next admin. | About 36 s for a death in the drain (estimate): a silence, a ballot, a second drain and the job. It remains for an issuer that dies before its grants are on every home. |
| **Signs of life, and the next admin closes on the issuer's word.** | No ballot, and the drain runs while the issuer still lives. |

A sign of closing has always been given only once every home has the grants, so no new fact was needed. A stolen issuer can lie, but it could as well have written the closing. So the heir's
closing is trusted no further than that: its epochs do not count as drained, and `done` is withdrawn when the issuer is revoked.

No wait is shorter. `crates/model/src/rotation.rs` already lets any admin close a drain after the commit. **The issuer's word, and a lie in it, are not modelled.** Scripts and drawn runs cover them, which is one
reason why small spaces have heirs too. The price is about a dozen log entries for each revocation in a space with several admins.

## Figures

On virtual time, seed 1 of `cranny-lab census --devices 30 --writers 25 --rate 6 --latency 40ms --p99 300ms --warm-up 20s --calm 10s --revocations 3 --revokers 3 --gap 75s --kill-revoker AFTER`.
An admin that signed last has committed within a second, and any other after seven.

| killed after | `done`, before | after | longest save, before | after |
|---:|---|---|---:|---:|
| 1 s | 48, 48, 26 s | 31, 32, 24 s | 15.0 s | 13.1 s |
| 4 s | 47, 52, 27 s | 19, 28, 27 s | 15.2 s | 16.4 s |
| 6 s | 50, 51, 30 s | 19, 30, 29 s | 18.7 s | 18.6 s |
| 7 s | 49, 49, 53 s | 21, 34, 38 s | 2.0 s | 8.3 s |
| 9 s | 133, 72, 181 s | 24, 24, 28 s | 4.7 s | 6.5 s |
| 13 s | 59, 117, 56 s | 22, 32, 32 s | 7.2 s | 7.9 s |

Later cells do not pair up, since a takeover by rotation used to make the next revoker the last signer. These runs were made before an heir took the dead planner's pieces at once.
Killed after 1 s on the seeds 11 to 20, thirty revocations took 20.5 to 34.2 s, and the longest save 16.3 s. The aims were 30 and 16 s.
In one replay of `storm-admin` on real processes, with 28 devices and the kill 9 s after the request, `done` fell from 59.6 to 25.7 s.

## What went wrong

Heirs exposed an older fault. An admin that has lost a ballot uses the same number in its next. Its signs then seemed to have gone on for 75 s, which earned it 25 s more of silence, and `done` took
48 and 53 s. I first began a new try with each epoch. That cured one of the two, probably because a held sign is carried into the next epoch. A gap of 30 s now does it.

## What is left

- A death between the commit and the first sign of closing costs a rotation and a second drain: 31 to 38 s.
- A death between the last vote and its announcement costs two ballots. One run of an earlier build took 44 s, and a save waited 21.6 s.
- A death late in the ballot makes saves wait for most of two ballots.

## Finer rules of taking over

[The design](../docs/design/revocation.md) has the main path. These details were moved from that page.

In format 3, one of several admins adds to its log every second while a `done` waits for its drain or its job, and less often as that ages. The others read
it. After about S + 1.5 s of silence the next in the queue is its *heir*, and the others follow S + 1 s apart. None of this happens while requests are scarce.

| the silent admin | its heir |
|---|---|
| had not said that step 1 of its drain was over | rotates |
| had said so | waits a whole drain from when it read that, and closes. It must be an admin of every open epoch, and counts on no holds. |
| had started a job | does that admin's pieces, and finishes the job |

Such a closing rests on the issuer's word. So if the issuer is revoked later, `done` is withdrawn and those logs are read on, as if it had closed them itself (I8).
