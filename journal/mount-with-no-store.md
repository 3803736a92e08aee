# A mount that starts with no store

**Problem.** A mount that starts or wakes with no store in reach stays closed, pins included.

**Why no client can do better.** A disk that is first used after `cut off` must open nothing, and its thief may keep it off the network. Take two disks with the same bytes, each
started with no store in reach. One is its owner's on a flight. The other was stolen and has been cut off. Nothing has reached either since it stopped, so a program
that opens the first opens the second. A passphrase tells them apart only until it is guessed or extorted, which `cut off` is meant to outlast.

**What is possible.** A mount that is open stays open for `--offline-for`. `cranny get` keeps chosen files in plain text, at the user's own risk.
