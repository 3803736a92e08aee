# One store filled an admin's memory through a repair

**Found by.** The tester of stress, a model.

**How it showed.** A store that answered gets with 63 MiB of junk took `run` past 3 GB.

**Cause.** Repairs, checks and the reading of bulletins asked for the largest record, up to 64 at once, with no turn
among the large reads.

**Fix.** They use `Reach::get_in_turn`. No other caller passes that limit. The case now peaks at 557 MB.

**Cost.** A record above 512 KiB costs a second request.

**Tests.** The case `store-fills-memory-through-repair`.
