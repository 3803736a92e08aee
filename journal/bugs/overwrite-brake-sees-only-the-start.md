# The brake on overwriting saw only the first 4 kB

**Found by.** The project's own journal, where a model had recorded it as a limit.

**How it showed.** Noise that spared a file's start, or was written as text, was published.

**Cause.** Only the start was sampled, and any text passed.

**Fix.** Sixteen more places are sampled, and Base64 and hex count as noise. A file is suspect if it holds clearly
more noise than the compressed size of its last version allows.

**Cost.** Up to 16 kB more are read for each edit. It remains a heuristic: a file that did not compress, such as a
photograph, passes if its start is spared.

**Tests.** In `crates/folder/src/tests`: `brakes.rs`.
