# cut-off-misses-moved-pickup

**Found by.** Reasoning, by a model. It had been listed as something that no protocol avoids.

**How it showed.** A device moves its pickup, and one home misses the announcement or an entry before it. A second home goes back to a
backup, and the third is out. The revoker says `cut off`, and a copy of the disk still opens the new pickup.

**Cause.** The device wrote the new ticket to disk once a quorum had its announcement.

**Fix.** It first reads its whole log of that epoch from every home, and fills what one lacks. A move needs every home anyway, so the
wait is the mover's, and a cut-off still needs only a quorum.

What is left is a record that the two answering homes both lack although it was on every home or in a closing: both have lost it, or
one has and the other missed that closing. With two homes, the one that answers decides alone. Two stores that deny a name look the same
whether or not the third has it, so only waiting for that one could tell, and a cut-off may not.

**Cost.** Six gets for each entry of the device's own log at each move of its pickup, and S more if a copy was missing.

**Tests.** `a_cut_off_finds_a_moved_pickup_with_one_home_out_and_another_rolled_back`, in `crates/sim/tests/sim/gaps.rs`. The `limit_` test after it pins what is left.
