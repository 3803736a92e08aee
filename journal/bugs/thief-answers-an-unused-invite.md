# A thief answers an unused invite

**Found by.** A model reading the recorded limits. The case shows it with the stock program.

**How it showed.** After `done`, the thief put back what the laptop had read, and ran it. Someone joined by the laptop's invite, and their
files went to the thief.

**Cause.** The joiner knows only the invite, and its maker knows all of that.

**Fix.** None, and nothing was built. Take two worlds: in one the inviter is honest and every other admin sleeps, and in the other it is stolen and
revoked. The joiner must get in in the first, since nothing may wait for a sleeper and the inviter may be the only admin. So the revoker would have to leave a
sign that sets the second apart.

| where that sign could lie | why it fails |
|---|---|
| under a name from the invite, even one that lists the other admins | the thief can name it, and delete it |
| under a name from the joiner's new keys and the revoker's | the revoker learns of those keys only under a name that the thief knows |
| nowhere: another admin must countersign | every join waits for a second admin, and one appointed after the invite is not in it |
| outside the stores: compare words with the inviter | that is asking the person, which works today, and a script cannot |
| under a name that the inviter seals to the other admins, and then forgets | it needs a new kind of code and of record, which released programs neither make nor read. The thief may find the code in a terminal or a sent message |

**Why `done` does not wait.** It could stay pending until the lost device's invites have expired, if the revoker knew of them. But on the real program `invite` put nothing,
and nor did the two `sync`s after it. So the stores are the same with an unused invite as with none, and a true answer would hold up every revocation
for the longest `--valid-for`, which is a day unless the inviter chose more. A new record of each invite would leave out those of released programs and those made offline, and a
thief could erase it unread.

What is left is the invite's expiry, and a store that can cancel the lost device's login.

**Since then.** The above was written before [`done` waited for named witnesses](../witnesses.md), which has what was built. The tests now pass.
