# two-versions-under-one-id

**Found by.** An admission in the project's own records, shown in the simulator by a developer, a model. The stock program cannot make the move.

**How it showed.** A writer signed two versions under one id, on two sides of a fork. Devices that held both showed different files.

**Cause.** The first to be read won, and the other's parents were not superseded.

**Fix.** The id goes to the higher hash, and supersedes the parents of both. A bare tie-break would let a thief replace a saved version
without trace, so the other stays in the history as one more parent, under an id that derives from its hash.

**Cost.** None in format or requests. Earlier releases still keep the first that they read, and so does a device that had read both before its upgrade,
until an archive is written anew.

**Tests.** `crates/sim/tests/sim/forgeries/versions.rs`.
