# Vaulting in an outage takes the last room

**Found by.** A tester, a model.

**How it showed.** Three stores were two thirds full, and one was out. The lender filled the other two, and a colleague's save was refused until the third was back.

**Cause.** A lender gives back the room of a batch that did not fit only once every store answers.

**Fix.** The lender gives the room back on the stores that answer. A refusal for want of room is also no longer hidden by the error of the store that is out.

**Cost.** What the third store had taken stays until that blob is vaulted under later keys.

**Tests.** `tests/cases/vault/vaulting-in-an-outage-takes-the-last-room.py`.
