# One agreed chain of authority

## The problem

Three sweeps of 100,000 new seeds gave 8, 8 and 7 failures, each after the last were fixed. At least 42
of the 103 holes in [holes.md](holes.md) have one cause (model-labelled): nothing says who is in and what
has ended. Each device works that out from a graph of epochs, and each epoch is a snapshot on its
issuer's word.

The first design assumed that stores with no compare-and-swap allow no agreement. That was a wrong guess.
Disk Paxos needs only registers, and a wait of S after one's own put makes the reads fresh.

`crates/protocol` is the design as pure code. The engine runs it and `crates/model` checks it: 29,326
states for four admins, 72,043 with a wiped home, 464,462 with a restored one and 742,099 with a thief who
signs twice. A thief beside a third admin did not finish in 40 s, and is left to the simulator.

## The design

1. **One chain.** Each record names the one before it and makes one change. `Roster::apply` refuses
   whatever its signer's role did not allow at that record. There are no checkpoints: records are small,
   and everyone applies them all.
2. **Decide, then publish.** Admins decide each record by ballots in pairwise, gapless, write-once
   mailboxes. It takes two waits of S, or one for the admin that signed the record before. A ballot for
   a rotation carries the new key to the admins that stay, so whoever finishes it can publish it.
3. **An admin ignores the ballots of one that it is revoking,** from the start. It does not wait for
   the cut-off.
4. **Whoever closes has granted.** It has put, under its own names and on every home, a grant for
   each device and all that it has told the other admins.
5. **The last look.** After the drain and the cut-offs, the closer reads every admin's mailbox and every
   device's report, on every home. An admin whose last word accepts some other record counts as a rival.
6. **Reports.** Before a device first saves in an epoch, it tells each admin that it listens to which
   chain it follows, under a name that only the two know. It listens to a removed admin until it has.
7. **A device follows the one chain that covers all that it has heard of,** and never gives up a
   revocation that it has adopted. Otherwise it saves nothing.
8. **A fork ends with a reset,** signed on one side by an admin that the other side trusts. It keeps
   both sides' revocations, devices and epochs. Only admins that remove each other need the kit.
9. **A closing or an emptying counts only while its signer is in.** Revoking an admin reopens what it
   alone vouched for. A second admin may sign the same at leisure, so that this costs little.

Rules 4 to 6 are one argument. A save is confirmed within a lease, after its report, and that lease saw
no grant by the closer. So the report is there when the drain ends: either the device sees the closer's
chain, or the closer sees the device's.

## What the engine left out

| part of the design | what was built, and why |
|---|---|
| tickets and requests as records | They stay in the logs. A member's cut-off of their own device needs no admin, and a ticket grants nothing. |
| a `Close` for each epoch | The closing stays a manifest of the epoch's issuer. A ballot would add S to every `done`. A `Close` is signed afterwards, and only when an admin has gone, since only then can a fork be void. |
| an `Emptied` record, and rule 9 | `done` still rests on the job's last manifest. The finishing admin looks again at whatever a leaver had a say in, which costs less than reopening it. |
| any admin closes | Only the issuer does, by rule 4. Another takes over with a rotation of its own. |

## Options

| option | why not |
|---|---|
| racing counters in place of Paxos | One kind of message, and no ballots. But an admin other than the last signer needs three waits of S. |
| presence flags for each digit of a value | Safe against clones, since every writer puts the same bytes. About 300 puts a step. |
| take the side of a fork that revokes the other's signer | A thief signs the mirror image, closing included. Rule 8 needs no such case. |
| a ruling that voids a thief's revocations | A second stolen admin forks from before the first one's revocation and rules for itself. Hence rule 7. |
| cut an admin off, read its ballots once, then propose | It adds S + L in series, and a thief forks anyway. The reset has to exist, so rule 3 uses it. |
| a keyless hold, so that the decision falls inside the drain | Every save in the space would stall for up to 2S. Not modelled. |
| trust a stolen admin's closings up to `--since` | The user does not know when the keys were copied. |

## Holes found on the way

| order of events | found by | answer |
|---|---|---|
| A thief shows one device a rotation of its own. The device saves there, and the revoker's `done` never knew the epoch. This is also the sleeping admin whose mailbox a thief erased. | reasoning; the model breaks in 9 steps without reports | rule 6 |
| The thief's chain demotes the revoker, so the device stops listening to it before its grant comes. | the model, 11 steps | rule 6, last sentence |
| A device reports only to the admin that its chain removes, and a third admin closes. | reasoning | It reports to all. |
| An admin accepts a record, is missed through a restored store, and decides after the other has closed. | reasoning | rule 5, last sentence |
| An admin's letters are on two stores, one is restored, and two admins each confirm their own record. | the model, 14 steps | rule 4 |
| A thief names the last round there is, and an honest admin answers it. Nobody can outbid that one. | reasoning | A vote raises its sender's round by at most 1,024. |
| A restarted admin's earlier put has reached one store, and readers stop at that gap. | the model, 11 steps | It sends its last letter again, and then a blank. |
| A stolen admin admits an accomplice and names an honest sponsor. | reasoning | The signer is a sponsor too. |
| An admin's disk and one store are both restored while another store is out. The admin overwrites its own decision. | the model, 13 steps | Mailboxes cannot show this. Reports do, if anyone saved there. |
| An admin decides, is restored from a backup, and confirms the other side of a fork. | the model, 22 steps | A last word is also one that a blank follows. |
| An admin's first reading spans both the other's spreading and a restore, and its accept comes after the last look. | the model, 19 steps | The decision itself is spread, and ends any ballot that reads it. |
| A revoked admin forks again after each reset, so that no closing ever comes. | reasoning; the model's thief signs too few records | A closer hears it once after its cut-off, and then only through devices' reports. |

One counterexample was the model's own fault: a second acknowledgement of a letter made the first look
recent.

## Holes that the forgery scripts found in the engine

The model has no terms and no grant numbers, and each of these passed it.

| the thief | answer |
|---|---|
| changes a store's address, drops a root, or tells a sleeper that an epoch was on fewer stores | Each rotation names by hash what later terms must repeat. Correcting the terms on arrival, as format 1 did, would change their hash. |
| names the kit as its accomplice's sponsor | Only a record's signer can make a device a root. |
| signs a reset that overstates an admin's rotations, so that a device never finds that admin's grant | The device looks under the old count too, until it has reported. A count that exceeds the epochs is refused. |
| has its accomplice taken in by an honest admin's reset, whose signer then answers for it | Until a device's own sponsor is known, it goes with anyone whom the chain names. |
| begins a late fork with an honest admin's losing ballot | A closing voids a fork in which any signer has been removed, not only the first. |
| signs a record or a fork every 2 s, so that each ballot to revoke it begins again | An admin hears of nothing more from keys that it has cut off, until its last look. |
| shows a sleeper a fork that revokes the closer, which nothing then ended | Whoever is trusted and signs after a closing vouches for it. |

## Lost votes

The last look first took every unanswered vote for a rival chain. Most had simply been outbid, and in the
simulator that was the main cause of failures with honest faults: 12 in 40,000 seeds, of which 11 involved a fork
or a device that went with its signer. A closer that the lost vote would have demoted could not even sign the reset,
and stayed stopped for good.

| option | why not |
|---|---|
| have an outbid admin take its vote back at once | It may be dead or paused. That only makes the fork rarer. |
| keep such votes apart from forks, and reset without stopping | Every lost vote still costs a rotation and a drain, and the demoted closer still cannot sign. |
| infer from the rounds that the vote lost | That assumes what a restored store breaks. |

So the closer asks for evidence. A rotation matters only once it is committed, every grant precedes the
commit, and no commit is put under a lease that has seen a rival's. The vote counts if the closer's own grant is on any
home. The model's property changed with it: no value is confirmed beside another that is *published*.

The same sweep showed three more holes:

- A revoked admin's votes are ignored, so it can win a ballot unseen. Devices that followed it were stopped until the last
  look, which needs every home. Each admin now listens once, S after the cut-off.
- A device went with the admin that had only signed it in, when a letter outran its sponsor's log or a reset joined a side
  that had not seen it. The logs are now read first, and a reset spares it on its sponsor's word.
- A fork that the last look had found was kept only in memory, while the look itself was recorded as done.

## An admin that is revoked during its own ballot

With lost votes out of the way, nearly every fork that was left had one cause. A revoker ignores its target's votes, so
an honest target that is deciding a record wins it unseen. Mostly a reset follows. But if that record demotes the
revoker, each side is exactly what a thief would sign, and only the kit can choose. Meanwhile each side missed the other's saves.

| option | why not |
|---|---|
| forget the rival once another admin has closed | Tried. The test's `done` was false, since the rival's commit stayed. |
| have the target wait S before it commits a demotion | It moves the window, and costs every demotion S. |
| let every device listen to a removed admin until the closing | A thief could then fork again after each reset. |
| adopt the target's vote, as Paxos would | The revoker would finish a thief's coup that was never decided. |

The revoker now waits once, until 2S + L into its ballot, if its target has voted, and follows what that one announces. A thief gains
nothing, since it could have announced the record as early as it voted. A demoted revoker has still cut its target off. If those
were the only admins, the space needs the kit, though saves go on and nothing has forked.

The chain forked in 572 of 40,000 runs before all this, and in 139 of 40,000 after, one of which needed the kit. Each of
twelve that were looked at followed a revoked admin's unfinished ballot. Its vote to admit an unknown device still counts as a
rival, and costs a reset. Asking its log for evidence would save that, but its thief can erase the log, and the device
would then keep its pickup.

[What became of the first release's limits](limits.md) is listed apart.

## What is not modelled

Changes of home stores, tickets, requests from members to admins, the leases (`rotation.rs` has those),
and a closer that the device has never heard of. That last case is a limit of any design: a stolen admin
can keep a device that knows no honest admin who is still running.

## Finer rules of ballots and grants

[The design](../docs/design/chain.md) has the main path. These details were moved from that page.

One admin's second wait and another's first must add up to 2S. So the S that moves from the one to the other is the chain's, and an admin that has raised its own
bound waits the excess in both. In format 2 and during a fork, each step waits S.

A running admin that decided the last record *leads*: it skips step 1. In format 4, above 16 devices, with another admin and an S of a second or more, it *waives* that in a letter,
with a rotation or 10 s after any other record.

Step 1 ends after S if that reading finds no other admin's vote, and the last record is this admin's own or its signer has waived. Whoever else opens a ballot has then done so
later, and finds this one, so it gives way or waits 2S.

An admin that finds another's ballot open gives it time to
finish. Whoever asked for a change goes first, and the
next steps in after 3S + 4 s, or S + 2 s while saves wait. All the others follow within as long again. Any one admin is enough. Above 16 devices, an admin that is rotating or
closing says so in its log every second. The others wait while these signs go on, for up to five minutes, and the next outbids it after about S + 1.5 s of silence.

The votes of an admin that is being revoked do not count, or a thief could outbid every round. If it
has voted, the decider waits until 2S + L into its own ballot, once, and follows what that admin decided. One that
wins unseen all the same is found when each admin reads its mailbox again, S after cutting it off. Until then
that admin appoints no other, who would have no letter of it. An admin passes a fork on before its next ballot. After each
start an admin waits S, sends its last letter again and then a blank one, since its disk may be a backup.
It also puts blanks where the stores have lost the end of its mailbox.

A record that begins no epoch goes in its signer's log. For a rotation, the signer:

1. Puts a *grant* for each device that is in, and for the kit.
2. Puts the *commit*, which holds the terms, the keys of all earlier epochs, and the chain (I3). A chain of
   over 8 kB is *abridged* to its last 4 kB, and a *full commit* is put first for devices that lack the rest.
3. Rings the old bell. A device about to write in the new epoch does so if nobody has.

Only its issuer and its recipient can name a grant, so an admin that finishes another's rotation follows it
with one of its own. A grant names the next admins, so a device can sleep through any number of epochs. An
admin that had left a number unfinished puts its latest epoch there too. A sleeper reads every grant, many at a
time. After a long sleep it passes over most of the commits that the newest lists as its ancestors.

A device holds an **epoch lease** after it sent requests that found, from each admin, no next grant with a
commit (I4). It may put for P, and accept what it reads for E. Writers are few, so they pay for the short
lease, which is all that a drain waits for. While an open epoch has other home stores than the newest, each look also asks those,
and gives them E/4. At most once in a drain's time, a look also asks for the epoch's marker. If that, the
commit and the earlier markers are all gone, the epoch has been emptied, and the device puts nothing in it
but a request to revoke.

A member may have become an admin and revoked the only one that a device knows. So each of a space's first 16 devices, once it has known a single other admin, also
*asks* the others of those 16 for their first grant before it saves. An answer lasts a minute. Such a grant counts only if it leads,
on the present home stores, to a chain with that member's rotation.

A device goes with the admin that signed it in only if its sponsor's own word is nowhere to be found. An
admin that lacks that word waits S and reads the logs before it cuts the device off or rotates.
