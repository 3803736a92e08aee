# A following link was late on a store that limits requests

**Found by.** The tester of the changes to links, a model.

**How it showed.** At five requests a second, a link did not show a short save within 30 s. 0.3.0 took 3 s.

**Cause.** Each edition deleted all 255 other names of parts before its head was put.

**Fix.** If a following link had nothing but its last edition, two gets on each store check that this is still so, and only that edition's parts are deleted.
Every other update, and one after an interruption, deletes all.

**Cost.** A stale store can hide the end of a longer edition that another keeper has only just put. That stays until a later edition.

**Tests.** `tests/cases/links/following-link-is-late-on-a-store-that-limits-requests.py`.
