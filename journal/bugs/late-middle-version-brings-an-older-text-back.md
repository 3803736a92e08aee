# A late middle version brings an older text back

**Found by.** A model's independent record of real processes.

**How it showed.** A reader had a file's first and third texts, and a stale store held back the second. The third was deleted, and the first took its name until the second came.

**Cause.** A version names only its parents, so the first looked like a side of a conflict.

**Fix.** [A file that may be old never gets the name](../missing-versions.md).

**Tests.** The case of this name, and three in `crates/sim/tests/sim/merge.rs`, such as `an_older_text_does_not_take_the_name_while_a_version_between_is_missing`.
