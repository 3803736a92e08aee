# One rotten object stops a store

**Found by.** A tester of the connectors, a model.

**How it showed.** One bit of one photograph changed on MinIO's disk. Notes then took over 40 s, `cut off` had not come after a minute, `done` never came, and `check --repair` exited 75. On a sole Garage it did so too.

**Cause.** MinIO answers that get with 503 `SlowDownRead` and `Retry-After`, which paused the whole account at every try. And a copy that fails counted as bad only beside a good one.

**Fix.** That answer now fails its own request, and pauses nothing. `check --repair` puts such a blob again from a local file. A move that has failed three times to read it names the file and the object, and says how to go on.

**Other option.** The move could take the blob for spoiled, and `done` would come unaided. But MinIO says the same while some of its disks are offline, and the move would then delete the only copy.

**Cost.** If no device has the file, `done` waits until the user mends the server or deletes that object.

**Tests.** `rotten-object-on-minio-stops-all-saving`, `rotten-object-on-minio-delays-cut-off`, `rotten-object-on-minio-holds-done-for-ever` and `rotten-object-on-minio-or-garage-is-never-repaired`.
