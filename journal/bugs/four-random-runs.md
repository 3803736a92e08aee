# Four random runs

The seeds hold only at f2c801d8. The scripts are in `crates/sim/tests/sim/traced.rs`.

## `both` 5812300476: a saved write stays unseen

A thief erases every log entry at 79.405 s. Two authors put their next at 79.408 and 79.431, so their logs end in an entry that stands. The admin then puts back
4 entries and 2, where its own log alone lacks 11. Mending walked back from a log's end and stopped at the first entry that was there, which is right only
for a restore. A joiner stopped at the gap for good. The copy of the admin in this run matters only because it stopped before its revocation was published, so no closing followed.

Once any log shows a loss, a device now reads all of its own log in that epoch, and an admin all of every log. Doing so at each look would cost a get for each entry
every 20 s, and having every device read every log would multiply the cost of a restore by their number. A gap in a space where no log's end is lost still waits
for a change of keys or `check --repair`.

## `faults` 5812000719: the checker's mistake

A device travels, and is let back in at 78 s. An admin that has heard of neither revokes its old entry at 144 s, and on its return also the new one, as it should: its user meant
the device. The checker allowed only the entry that was named. It now also allows a second entry of that very device, if the revoker did not list it when its user asked.
Allowing any entry with the same tag would have hidden a revocation that spreads to one which the user saw and left alone.

## `both` 5813300118 with lenders: the simulated users' mistake

An admin is revoking three devices when a thief spoils every pickup, at 25.2 s. On one of its two homes the thief leaves garbage, and on the other a sealed object of a share's size.
Only its device can tell that from a share. So at 79 s another admin refills the first home, and makes a parity from the junk.

The revoker stays `pending` and gives `PickupLost` as the cause, both of which are true. But the simulator counted any parity as a whole share. Its users therefore never gave the
device up, and waited for it to finish. A parity now counts only if it opens the pickup. The script is in `crates/sim/tests/sim/lock_outs.rs`, and fails with the seed's words without that.

The first guess was a fault in `reach/lease.rs`, since another device stopped at 28.1 s. That one was still joining. No running device stops for a lost pickup: a store may come back
with the share, so it warns and keeps trying.

## `faults` 5813000336 with lenders: a joiner never gets to the news

A version is saved in epoch 6 at 77.388 s, 48 ms before a joiner opens. The joiner follows three rotations in the next 28 s, on three stores that fail 2% of requests, and after 31 s it
still lacks the version. The guess was that each failed request or new epoch starts its catching up again. A list of its requests showed that the first half is right, and that the rotations only add epochs to search.

The joiner had read the whole archive by 80.1 s. An admin's log also held a closing that another admin had overtaken, whose page was no longer stored, and no fact said that it was freed.
A reader does without such a closing once it has shown that the page is gone, and reads no writer's log until then. That took about 100 gets: three stores in each of eight epochs, several times over.
One failure among the last 48 left the page possibly there, so a try succeeded 38% of the time. Four in a row failed, at 83, 89, 97 and 108 s.

A read of a control object already asked a store once more if that had been sound before. A read of a blob's piece now does too, which makes it about 98%. A store that is out is still asked once.

The script fails every fifth get of content. Its first version passed without the fix, because an admin wrote the news, and admins' logs are read before the archive.
