# A merge brings back a paragraph that was removed

**Found by.** The tester of clients and connectors, a model, which counted each line in 1,500 random pairs of edits. It found 14 wrong counts.

**How it showed.** One user removed a paragraph that named a source, and another moved it. The merge had it, and nothing was listed.

**Cause.** To a merge of lines a move is a deletion and an insertion, and the deletion agrees with the other side's.

**Fix.** None yet. `prose::merge` could refuse a result that has a line which one side removed.

**Tests.** The case of this name.
