# Lenders that take turns leave bad copies

**Found by.** A tester, a model, killing two lenders in turn while they vaulted.

**How it showed.** Once the vaulting has ended, `check` exits 1 and counts bad copies, although no store has lost anything. The pieces of the unfinished try keep their room.
The files are whole, and `check --repair` ends the alarm by completing those pieces.

**Cause.** Since [each lender vaults in its own epochs](vaulting-beside-another-lender-takes-the-last-room.md), the second one's unfinished try is a newer place than the first one's whole copy.
The first skips each blob that it has put before, so it never replaces that place. `check` judges by the newest place that has the blob.

**Fix.** A lender that goes on with a vaulting puts a blob again if the newest place that serves it lacks pieces (`is_half_put` in vault/surplus.rs). The earlier places then go as surplus.
Putting again every blob that another has announced was rejected: two lenders that take turns would each start over, and might never end.

**Cost.** A look at each store for each blob that has several places. A blob that both lenders have put whole keeps both places.

**Tests.** The case of this name, which failed before the fix.

**The case itself failed by chance.** Its stores left one put unanswered. That is waited for nearly a minute, and sent again up to five times if later requests have overtaken it, which was so in 16 of 70 runs with uneven delays.
The set-up allowed three minutes. The stores now hang up instead. The case then passed 16 times of 16, and failed 6 of 6 with the fix taken out.
