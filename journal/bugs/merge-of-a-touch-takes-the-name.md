# The merge of a `touch` takes the name from a later edit

**Found by.** The checker of the tester of load, a model, in one of 14 runs at efbe470. **It is not fixed.**

**How it showed.** One device touched a file while another edited it, and a third edited the result. A fourth had made a true conflict
meanwhile. The name then went back to the second text, and the third's edit became a conflict copy. Nothing was lost.

**Cause.** Not traced. From the record, the merge of the touch and the edit was still live beside the later edit, and outranked it.

**Test.** None yet.
