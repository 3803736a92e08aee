# Vaulting in an outage takes the last room

**Found by.** A tester, a model.

**How it showed.** Three stores were two thirds full, and one was out. The lender filled the other two, and a colleague's save was refused until the third was back.

**Cause.** A lender gives back the room of a batch that did not fit only once every store answers.

**Fix.** None was tried. It could delete on the stores that answer, and remember the rest.

**Cost.** None.

**Tests.** `tests/cases/vaulting-in-an-outage-takes-the-last-room.py`.
