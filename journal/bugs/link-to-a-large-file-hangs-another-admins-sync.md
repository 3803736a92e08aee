# A link to a large file hangs another admin's `sync`

**Found by.** An independent record of real runs, by a model.

**How it showed.** A colleague shared a file of 1.1 MB. The admin's next `sync`, or its `travel`, did not end until something else changed in the space.

**Cause.** Large renewals have a duty of their own. It read the colleague's edition and noted it, which left a look for leftovers to the other duty. That one had found
nothing to do a moment before, and nobody woke it.

**Fix.** `edit_link` wakes the duties. Five of its callers did so themselves, and the others did not.

**Test.** The case of this name, which failed before the fix.
