# Renamed noise passed the brake

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** Forty encrypted `.locked` files went to everyone.

**Cause.** Only the deletions of their old names were counted.

**Fix.** The new names count as overwrites, and both halves are held together.

**Cost.** None.

**Tests.** The case of this name.
