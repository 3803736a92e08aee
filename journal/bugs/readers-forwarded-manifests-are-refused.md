# What a read-only device forwarded of a demoted thief was refused

**Found by.** The simulator, against a thief (`thief` 880220 at `8e70558`).

**How it showed.** A stolen, demoted writer signed two manifests under one number. A read-only device was shown the side that dates an
edit back, and the admin the side that owes nothing. They showed different files for good, also after the revocation.

**Cause.** Whether a backdated manifest counts depends on what was read before, so a reader that took it forwards it. But only a writer's
forwarding overrode that, or a demoted thief could edit on through a read-only accomplice. The forwarder then forgot it.

**Fix.** Any carrier is believed in an epoch that leaves the author out, as it always was for a revoked writer that had not been demoted. A device keeps such a manifest,
and forwards it after each closing, until it has been carried in a way that all believe. One function says that for both.

**What is left.** Until its author is revoked, the read-only device differs from the others. To them, its word that it read the edit first is byte for byte what a thief's read-only accomplice
would sign. So to believe it is to let every demoted thief edit on. The reader could withdraw the edit instead, but its view would then go backward, and the edit may be an honest queued one.

**Cost.** A thief with a revoked former writer's keys and an unrevoked read-only device can pass edits off as that writer's
([carried records](stolen-writer-carries-revoked-records.md)). Earlier releases still refuse these manifests, and get them from the next archive.

**Tests.** `what_only_a_read_only_device_was_shown_reaches_all_once_its_author_is_revoked`. The stock program signs no such manifest.
With `SCRIPT_SEEDS=16` it fails once: the running writer reads the forgery too and forwards it, so it is no longer only a reader's word.
