# A move deleted a vaulted file's restored copy

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** All stores went back to before a vaulting, while an admin that is no lender deleted the first copy. The file was lost.

**Cause.** That admin cannot read the vault, so it went by the lender's word, and kept nothing.

**Fix.** A first copy that is served goes into escrow, and a token goes to the homes. If they lack that or the newest commit S after the deletion, or a store is known to have gone back, the blob is made common again. A move leaves one that is not served to its read-back.

The commit alone lost the file in half of the runs, since the same admin was just then spreading it.

**Cost.** Such a move downloads the first copies. A token for each blob [left gaps](sole-store-goes-back-as-a-first-copy-is-deleted.md).

**Tests.** `tests/cases/vault/move-deletes-a-vaulted-files-restored-copy.py`.
