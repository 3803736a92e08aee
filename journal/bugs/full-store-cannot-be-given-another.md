# full-store-cannot-be-given-another

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A space's one store was full of live files. `sync` advised adding another. `store add` exited 75 and
said that `sync` would finish it, which it never did. One full store of two, and two of three, did the same.

**Cause.** A change of stores is a record, which must be saved on most of the present homes, and no room is kept for
one. The hint for a full store in cli/src/failure.rs is the same whether or not such a quorum has room.

**Fix.** The hint names what works: more quota or disk, or `compact`, and says that a change of stores needs a little
room too. `store add` keeps that hint, where it only said that `sync` would finish. The room itself cannot be done
without. A sleeping device looks only at the homes that it knows, so a record that no quorum of them has would be
unseen, and nothing that is live may be deleted to fit it. A reserve object was rejected: it changes what is on the
stores, helps no space that is full already, and frees nothing on a disk that other data is filling.

**Cost.** None. A quorum of homes that is full of live data still has to be given some room before the space can leave
it.

**Tests.** The case `full-store-cannot-be-given-another`. It now follows the hint, with 200 kB, and fails on the earlier
program.
