# No stand-ins for other systems

**Problem.** `platform` had a fallback for each call that only Linux has, and none had ever been run. By reading, several answered wrongly with no word:
`guard` called swap safe, no file had a writer, no directory was a mount, and leases went by a clock that stops during sleep on some systems. Its
documentation also said that no other crate names a system, which five files do.

**Options.** Each could fail safe by itself: swap possible, every file open for writing, no lease after a pause. With the second no file would ever be
replaced, so the program would build and be useless. A `compile_error!` says the same at once, and let the fallbacks go.

**Also found.** On Linux, a `/proc/swaps` that could not be read counted as no swap. It now counts as swap, unless the rest of `/proc` is there and only that
file is not, as under a kernel that cannot swap. The crate did not build alone either, for want of Tokio's `rt`.
