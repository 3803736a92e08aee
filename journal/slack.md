# Slack in the 30 s

## The problem

A resting device polled at the last moment that a faultless run allows, so news took up to 25 s with nothing wrong. A device that had just met a fault went straight back to rest.
On a rationed store, devices forgot the limit as soon as their thrift had ended the refusals.

## Rests

The slowest of 40 saves, on virtual time, with S = 3 s, every answer stale, and 60 ms links. Each cell is the worst of six seeds.

| rest | 5 devices, quiet | 30, quiet | 30, busy | 30, relays die | 30, revocations | an idle device's month |
|---|---|---|---|---|---|---|
| as before | 21.5 s | 21.8 s | 24.8 s | 24.8 s | 24.6 s | $0.25 |
| 4 s shorter, and attentive after trouble | 17.7 s | 17.7 s | 17.8 s | 20.9 s | 17.5 s | $0.31 |

**Three seconds were chosen,** at $0.29. At four, rests were too short for round-ups to be of much use. A last sweep 4 s sooner gained nothing.

Trouble is a change, so a home that stays out for a week does not cost a poll every 1.5 s. One missed request is no trouble, and two in a row are.
Crowds and rationed stores keep the old rests, since their late news comes of too many requests.

## A limit that stands

Eight devices, ten requests a second, a save every 5 s, and a revocation just after the last. Seconds at the median and p90 of 160 to 320 seeds.

| change | slowest file | `cut off` | seeds with a late file or a `cut off` over 15 s |
|---|---|---|---|
| none | 23.0, 26.9 | 7.2, 10.3 | 1 to 4% |
| homes count as short for 40 s, and not 15 | 22.6, 26.1 | 7.2, 10.4 | 2% |
| a shortage after 30 s of sharing means a limit, for three minutes | 22.1, 25.7 | 6.2, 8.2 | 2% |
| any refusal after 15 s does; no hedge in a pause; checks slow at two close refusals | 21.1, 23.8 | 6.2, 7.2 | 0.6% |
| **that, and shared sweeps 2 s more often** | 19.8, 22.8 | 6.2, 7.5 | 0 of 200 |

Holding saves back for as long gained a second or two more. That only moves the wait in front of the acknowledgement, so it was left out.

## What it does not mend

**A revocation among saves** had a late file on 53 of 128 seeds, and on 28 of 96 before the last row. The cut-off, the ballot, a sweep and each reader's new keys are about 140 requests,
which is 14 s of the whole allowance. Holding other requests back for 300 ms after a pause doubled the late seeds. A slower retry by the revoked device changed nothing,
and a longer step between pauses was worse.
