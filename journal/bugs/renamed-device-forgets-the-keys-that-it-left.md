# A renamed device forgot its abandoned keys

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After `travel --offline`, a new name and a new join, `travel` exited 0 while a backup still opened the space.

**Cause.** The note was dropped when no earlier entry was found, and a renamed device finds none.

**Fix.** It is dropped only once an earlier entry is seen, and none has keys. A new name makes the notes untraceable, so that only `--revoked` drops them.

**Cost.** A renamed device needs its user's word even after the revocation.

**Tests.** `tests/cases/folder/renamed-device-forgets-the-keys-that-it-left.py`.
