# Whom a name means, and what a waiting request is based on

`revoke` has two duties that pull apart: to begin at once, and never to take the wrong device, which
cannot be undone. It used to begin on the roster on its disk, and guess between namesakes.

## When to settle a name

| option | why not |
|---|---|
| Catch up in full first | That waits out S before the cut-off's own S, and a large space that is a week behind may take minutes. |
| Begin at once, and correct afterwards | A cut-off destroys a device's keys. There is nothing to correct. |
| Keep each space's names in the device file, to settle them offline | That file is what a thief reads after `cut off`. |

So a space reads its news once, for 6 s at most and without waiting out S, and the cut-off begins on
that. The full catch-up runs beside it. If that shows a namesake, or an entry that this device may not
revoke, the rest still goes, and the command says neither `cut off` nor `done` of the whole.

A request that was made offline keeps the name and the time. It is settled once, over all its spaces.
Devices that this one had seen by then come first, since the user can have looked at no other list. An
enrolment has no time that can be trusted, so one that was first seen later cannot be told from a
replacement: it stays in, and is reported.

A space that cannot be opened within the bound is not asked for namesakes. Waiting for it would let one
dead store stop a revocation everywhere.

## What an id stands for

An id could have stood for its whole device. But removing the entry that a journey left behind is the
one use of ids that has no other way, and would then take the live entries too. So an id is still one
entry. A refusal lists every id of each device, and `revoke ID` names the entries that stay.

## Wishes

A change of role or store waits in the admin's database for its next rotation. Comparing the role with
the one at the time is not enough: promoted and demoted again looks like unchanged. So the base is the
chain's length, and any later record that sets the role ends the wish. The exception is this admin's own
record for a wish that was taken back, since a ballot cannot be recalled. An expiry by the clock was not
built: the harm comes from later decisions, not from age.

A wish about a store is merged field by field. Dropping it whole would also drop what the engine adds for
safety, such as a raised staleness bound, whenever another admin changed the credential.
