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

## `both` 5813300118 with lenders: not fixed, no script

An admin is revoking three devices when a thief deletes every pickup and record, at 25.2 s. It stays `pending`, which is true, and gives `PickupLost` as the cause. But it never stops, as another device
does at 28.1 s, and the simulated users help only a device that has stopped. `reach/lease.rs` ends a device only after several looks that agree. Which of its conditions fails here is not traced.

## `faults` 5813000336 with lenders: not fixed, no script

A version is saved in epoch 6 at 77.388 s, 48 ms before a joiner opens. The joiner follows three rotations in the next 28 s, on three stores that fail 2% of requests, and reports a store as
unreachable from 83 s on. After 31 s it still lacks the version, though another device has edited it. Nothing is lost, and the joiner shows its trouble. The guess, which is not tested, is that each failed request
or new epoch starts its catching up again.
