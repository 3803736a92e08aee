# The admission gate, and who goes along

## The problem

A revocation names entries. A device that has only begun to join has none, or has one that its revoker has not read.
The stores' format had to stay, and programs of the second release may share the space.

## Options for the gate

| option | outcome |
|---|---|
| Bar a revoked tag for good | A device could never be invited back. |
| Compare the invite's date with the revocation's | Two clocks, and one may be wrong. |
| Revoke every entry with a revoked tag | A device states its own tag, so a member could put out an admin with a decoy. |
| Name a joiner in a request, and never admit it | An older program holds its saves until every named device is in the chain as revoked, so it would never save again. |
| Note with each invite what its maker knew; admit and revoke named joiners in one record | Chosen. |

An admin needs no new field to tell old papers from new. A sponsor enrols only in a clean epoch, so papers from
an epoch that the revoked entry never held were filed by a sponsor that knew of the revocation.

## What the format cannot say

A request cannot name a tag. So one way in stays open: the device has no entry and no saved papers in a space, its
request waits at a sponsor other than the revoker, and that sponsor shares no space in which the device was revoked.
Closing it needs a fact that revokes a tag as of an epoch. The gate would then treat that like any revoked entry.

## Who goes along

The first idea was to give the chain the strict rule too: an unspared device's whole line goes. That misreads chains
which exist. A record spares only devices that stay, so a child that was honestly revoked years before is "unspared" in
its sponsor's record, and its own children would all have gone on upgrade. Requests do list such a child. So the strict
rule applies to requests, records keep their reading, and the next record names whoever the two differ on.

## A thief who answers an unused invite

The invite of a stolen admin can be answered by its thief, who is then sent what the joiner's folder holds. No change was made, because no
look at the stores can tell. All that a joiner can name comes from the invite or its answer, so the thief can name it too, and can delete a
notice and put back an old epoch. The stores then look exactly as they do when the sponsor is honest and every other admin is asleep.

| option | outcome |
|---|---|
| The invite names a place for word of the sponsor's revocation | The thief deletes that. |
| The invite names the other admins, and one must confirm | Every join would wait for a sleeping device, and with one admin nobody could confirm. |
| Compare words with the inviter | It works, since it does not go through the stores. `pair` does that. |

## An enrolment that a thief has erased

A pickup has a random name, which only its device's disk and its sealed ticket hold. If the thief erases every copy of the papers, and every
device that had read them is gone, no honest device can name the pickup, and such stores cannot list it. Tickets in the chain would be a
second copy for the same thief to erase, under keys that it holds as well, and would change the format. That was not built. The part that it
would mend is the one in which the chain's record survives and the papers do not.

## Details that the design page leaves out

- A pairing key must be canonical and of prime order.
- A joiner with logins of its own first puts what they can do beside its request, and waits S. The sponsor notes that in its log before it answers.
- With a home store out, a joiner's pickup uses only two stores until it can move.
- In format 3, many who join together get the chain from one *preface*, which each welcome names with its hash. It holds no key.
- An admin's invite may name an existing member. The joiner gets that member's id and a new member key, as a signed remark says. Her devices under the two keys may ask to revoke each other, and an admin cuts them off.

**The gate.** A sponsor notes with each invite which revocations it knew of. Before it saves a joiner's papers, and
again before it answers, it waits S and reads the news of all its spaces. It refuses a joiner if the invite is *closed* to it: cancelled,
spent on another, or barred to its tag or member. It also refuses one whose device, known by its tag:

- has since been revoked in this space, by anyone;
- has since been revoked in another space by another device, or by this one with a request that covers this space;
- has since been revoked in any space, has come in another way, or is no longer paired with the sponsor, if the invite is a pairing's offer.

A revoker *bars* the tags and members that it means from every unused invite, by a remark, and then reads the news again. Whoever cancels an invite does
the same. So the sponsor sees their word, or they see the admission. A joiner takes no answer once the invite has expired by its clock.

In a space that is attached to [an organisation](../docs/design/organisation.md#joining), the joiner also waits until that has been told.
While it cannot read another of its spaces, the joiner waits. A device that loses a space unread, as by its own revocation, ends all its pairings.
It also refuses another person once it is no admin. A refusal is an answer that admits the sponsor itself.
It revokes a joiner whose papers are saved, unless that has written, and so was answered before the sponsor was restored.

A request to revoke may name a joiner whose papers are saved, which is cut off like any device. An admin admits and
revokes it in one rotation, so it gets no grant. It does the same if their invite is closed, and with papers from an epoch that a revoked entry
with their tag held. A revoker that reads such papers names them too, and its `done` waits for them. A rotation gives no
joiner more than the role that it leaves to the sponsor.
