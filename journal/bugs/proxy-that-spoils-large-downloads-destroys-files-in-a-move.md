# A proxy that spoils large downloads destroyed files in a move

**Found by.** The tester of the core, a model.

**How it showed.** An admin revoked from behind a proxy that replaced or cut short each download of over 1 MiB. It deleted all three good copies of a film, and said `done`. A gateway's notice of maintenance, with status 200, did the same.

**Cause.** Sixteen bad answers over one path passed for proof that the stored bytes were bad.

**Fix.** Those answers count only between two whole downloads of an object of the same size, which the device has just put there under a name of its own. Otherwise the store counts as out, and the revocation says why.

**Cost.** For each spoiled piece, a put and two gets of its size, and up to S. A full store's spoiled piece holds `done` up until there is room.

**Tests.** `tests/cases/stores/proxy-that-spoils-large-downloads-destroys-files-in-a-move.py` and `gateways-maintenance-ends-as-a-move-deletes.py`.
