# A late marker, an omitted bundle, and three seeds

## A marker that lands after every store has gone back

A test had been given a wait of a second, so that a new epoch's marker landed before the stores went back. That wait is gone. A new test holds the marker back on purpose, and it showed two things.

**No system can find that marker at the first `done`.** The key is random, the issuer is lost, and the stores hold nothing that depends on it.

| option | verdict |
|---|---|
| Put the markers before the commit. | The same put can cross the same restore, with nobody left who has the key. |
| Derive each key from one that the kit has. | An admin that goes back with the stores would issue a key again, which a device that it now revokes has had. |
| Name markers without the epoch's key. | A thief could erase or forge the newest. |
| **State the limit, and clear the epoch once a device that has its key tells of it.** | Chosen. The checker allows only a record, on its way while every store went back, in an epoch that has no commit and no successor. |

**The marker hid the epoch for good.** An admin passed over any report of an epoch whose marker shows, since it expected a grant. So it never swept that epoch, and never heard of the revocation that began it.
On a void fork no grant can come, and the report now counts.

## A closing that omits a bundle

A mover that had only a stolen admin's closing took a bundle's members for loose, and put them where [no `done` asked](names-that-end.md).

| option | verdict |
|---|---|
| Admins read every page of each closing. | The thief can show a second closing to the sleeper alone. |
| The mover publishes `Copied` for each blob that could be a member. | A bundling that a revocation overtakes leaves 8,000, and every device would apply each. |
| **The mover saves one remark: the epochs that such blobs were put in, and the one that they go to.** | Chosen. Whoever knows a bundle asks there for its members from those epochs. It replaces the look at the blob's old names. |

An honest mover says it when it carries small blobs past an epoch that received no moves. That costs a manifest, and a `done` at most those epochs' members once more.

**A wrong guess:** that such an epoch is one in which the blob was never tried. The sleeper had carried the manifest into the thief's epoch, which made every epoch between count as tried.

An omitted `Vaulted` still has this gap.

## The three seeds with keepers

They are from [a second reading](second-reading-of-keepers-and-ballots.md#the-seeds). Each was run on 70ce5948 with the fix applied, since later changes redraw them.

| seed | fix |
|---|---|
| 208900061 | Log entries call for a change of keys only above 16 and two for each device, which no change of keys leaves by itself. |
| 208900008 | The checker allows a put that crossed the last look at its name. That is the stated limit of a request on its way, and the system is unchanged. |
| 208900090 | The checker looks a loan up at the partner's places too. |
