# Vaulting beside another lender takes the last room

**Found by.** The author of the fix for a lone lender, a model.

**How it showed.** With two lenders and a film larger than the free room, the stores stay full.

**Cause.** What was put of a batch that does not fit is deleted only by a lone lender.

**Fix.** None yet. Lenders share an epoch's places, and nothing says who has put one. If one deleted them while another said that they hold the upload, the next
move would delete the last copy. Waiting for the epoch to close needs room, and does not cover a lender that resumes under the next keys.
A fix needs each lender to look at the places before the word on which a move deletes, which 0.3.0 does not do.

**Cost.** None.

**Tests.** `tests/cases/vaulting-beside-another-lender-takes-the-last-room.py`.
