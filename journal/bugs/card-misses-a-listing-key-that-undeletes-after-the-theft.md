# A card misses a listing credential that begins to undelete

**Found by.** The model that fixed [the same for narrow ones](card-misses-a-replaced-key-that-undeletes-after-the-theft.md), as what that left.

**How it showed.** A replaced credential that can list was never cancelled, and begins to undelete after the theft. The card says `cut off`, and the disk opens a document.

**Cause.** No card is given a credential that lists, so none can try it.

**Fix.** The device tries whether a credential that it no longer uses can still list a home. While such homes hold enough shares, its sheet has the flaw `Withheld`. The card deletes
the shares as before, and says `pending`. `sync` and `card check` say so beforehand. WebDAV is left out, since no trial there could see a trash appear.

**Cost.** A space whose first key could list is not covered until that key is cancelled, as `done` demands too. So it is while devices have their own logins beside a shared one
that lists. A running device with a card repeats the trial up to once a minute meanwhile. A sheet that release 0.3.0 wrote has no such flaw until its device is updated.

**Tests.** The case of this name, which failed before the fix.
