# restored-admin-misses-sound-grants

**Found by.** A model that tried the lead that `check` cries loss after an admin's home is restored.

**How it showed.** `check` said that no store has a good copy of a record, though the kit found every file.

**Cause.** An issuer knows its grants by the hashes of what it put. A refill after the backup had put them anew.

**Fix.** A disk that finds manifests of its own that it has forgotten gives up those hashes.

**Cost.** Until its next repair, which puts those grants anew, such an admin sees only whether they are there. A disk that has
forgotten grants and no manifest [still gave the false alarm](restored-admin-that-forgot-only-grants-calls-them-lost.md).

**Tests.** In `tests/cases`: `restored-admin-misses-sound-grants`.
