# Checking real runs

**The problem.** The simulator runs the engine, but not sockets, watchers, disks or a crowded
machine. A second check had to run on those, and judge from a record alone.

**Sightings are heads.** The storm has 28 million sightings. A record line gives a device's new
heads, not its versions, and the checker joins them to what authors say they wrote. Seventeen of the
storm's 18 record parts compress to 15 MB, and all of it is checked in 11 s. Heads could lie, so final catalogues,
folders and fetched bytes are compared too.

**Devices share processes.** A device alone in a process took 75 MB in the storm, and 49 MB when
nine shared one. Those that a trace kills or freezes still get their own.

**Machines meet at a store.** Each runs its own share of the trace, and they swap invites and
progress through one more plain store. No machine takes commands from another.

**What it found** is in [the baseline](baseline.md), and also:

- At about 700 devices, home stores ran out of descriptors. Bursts of log reads left hundreds of
  idle connections a device. Clients now close the surplus after a second, and the server asks
  clients to hang up when it is crowded.
- A join request could outlive its deletion. Joiners now delete it a second time.
- A machine that is short of CPU fell into an overload that did not end, as relays piled up.

**Wrong guesses.** The checker was corrected five times after it flagged a run, each time for
something that the promises allow: the notice, objects that the thief already had, a sibling's
notice, a get that a frozen store answered late, and pickup shares that a stolen admin can name and
not open. The storm was expected to fit one 32-core machine, and does not.

[A second reading](independent-check.md) found what this check could not see.
