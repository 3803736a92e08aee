# One wait for any admin

## The problem

`done` is judged by its worst case. The admin that had signed last decided at once, and any other [waited 2S](shorter-waits.md). Holds hid part of that, but no closing follows its commit by less than S.
So the closing came at 9.0 s for the one, and at 11.7 to 12.6 s for the others. The lost device's last save can show until 2S + L, so the floor is 8.1 s and a last look.

Figures are on virtual time, each from one run of seed 7 with revocations by two admins in turn:

```sh
cranny-lab census --seed 7 --devices 40 --absent 460 --writers 15 --rate 15 --bytes 9000 --stores 12 \
  --latency 40ms --p99 300ms --warm-up 20s --calm 10s --revocations 3 --gap 27s
```

## The options

An admin that accepts with no wait can be found only 2S after another has opened a ballot. So somebody has to give something up.

| option | verdict |
|---|---|
| Admins acknowledge each other's votes. | Not built. Every admin must run and poll its mail each second, the kit must wait 2S twice, and one sleeping laptop undoes it. |
| Put the grants during the ballot. | Not built. It gains under a second, and a grant is how a drain tells a vote that won from one that lost. |
| Nobody leads in a large space. | Not built. Every batch of joiners would wait S. |
| A lead lapses after some seconds. | Not built. The others would have to know when its record was first drawn, which a restart forgets. |
| **The signer waives its lead in a letter, and a ballot that finds no other vote after S goes on.** | No clock is shared, and without the letter all is as before. |

The ballot already read the votes after S. If it finds none, anyone else has opened later and finds this one. A lower ballot then gives way, and a higher one waits its 2S.
`crates/model/src/waits.rs` checks that with crashes, unequal bounds and an admin that revokes the other. It has a fork for a missing waiver, and one for an overlooked opening.
I expected a third, for overlooking the target's vote. There is none, since a decider follows a target that has voted.

An admin whose own record is the last needs no waiver. So a `revoke` or an `invite` from a sole admin that has just started also waits S less, in a space of any size.

## What it gains

This change alone:

| | before | after |
|---|---|---|
| commit, by the last signer; by another | 0.8; 6.9 to 7.2 s | 3.9; 3.9 s |
| closing | 9.0; 11.7 to 12.6 s | 8.9; 9.0 to 9.1 s |
| worst `done` | 21.8 s | 17.6 s |
| longest save | 6.5 s | 5.2 s |

With the [changes for long links](round-trips-to-a-closing.md) too, `--kill-revoker 1s --revocations 2 --gap 50s` went from 31.9 and 48.2 s to 26.4 and 29.5 s. The longest save there went from 25.6 to 18.6 s.

**The price.** The last signer's own revocation now stops saves for about 4 s where it was 1, and puts holds. Without holds its closing comes S later than it did. A joiner waits S more if the last signer lets it in after a pause,
and S less if another does. Spaces of up to 16 devices have no holds, so nobody waives there.

## When there are no holds

The closing then comes 4 s later, or 9 s with S = 7 s. That made the next `done` late enough to cost the one after it its holds too. Three causes are gone:

- Holds waited for an earlier move's end, and were then overtaken by the decision, so that every grant was put twice. They are now put within ⅔ S or not at all.
- They waited for routine moves, and for the look that ends a revocation's. Neither needs that, now that a device under a hold signs its next manifest without waiting for the one before.
  On 150 ms links every revocation then had holds, and the worst `done` of two seeds fell from 34.7 and 35.7 s to 30.9 and 30.8 s. Routine moves were not measured apart.
- A small crew had the closing wait out a whole drain for idle devices to offer help. Such devices poll too seldom for those 4 s, so only awake ones are waited for.
  With 12 of 2,000 devices running and two keepers, the closing went from 15.8 to 13.2 s, and `done` from 29.5 to 27.9 s.

## What is left

- Two admins that revoke at once hold each other's signs of work, and the one that is outbid then waits three to five steps. If the other has died, that took 80 s on 350 ms links.
- A revoker that dies in its ballot has not waived, but it has voted, so its heir waits 2S after the silence.
