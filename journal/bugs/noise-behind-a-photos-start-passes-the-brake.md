# Noise behind a photograph's start passed the brake

**Found by.** The project's own journal; the tester of known bugs, a model, wrote the case.

**How it showed.** Forty photographs were encrypted in place but for their first 4 kB, and all were published.

**Cause.** A file was suspect only if it held more noise than before. A photograph looks like noise from the start.

**Fix.** It is also suspect if it has kept its size within 4 kB, is mostly noise, shows no structure of JPEG, ZIP, PDF or PNG, and has lost its first,
middle and last chunk.

**Cost.** Up to six chunks are read for such a file. Changing the tags of over 20 small packed files of another format, such as WebP, asks once.

**Tests.** The case of this name. In `crates/folder/src/policy`: `noise.rs`.
