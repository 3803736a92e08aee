# A move deleted a vaulted file's restored copy

**Found by.** An admission in the project's own records, shown on the real programs by a developer, a model.

**How it showed.** All stores went back to before a vaulting, while an admin that is no lender deleted the first copy. The file was lost.

**Cause.** That admin cannot read the vault, so it went by the lender's word, and kept nothing.

**Fix.** A first copy that is served goes into escrow. If the homes lack the newest commit S after the deletion, or a store is known to have gone back, the blob is made common again. A move leaves one that is not served to its read-back.

**Cost.** Such a move downloads the first copies. If the mover is killed in that S, and another admin repairs the stores before it runs again, it cannot tell, and lets go.

**Tests.** `tests/cases/move-deletes-a-vaulted-files-restored-copy.py`.
