# A merge brings back a paragraph that was removed

**Found by.** The tester of clients and connectors, a model, which counted each line in 1,500 random pairs of edits. It found 14 wrong counts.

**How it showed.** One user removed a paragraph that named a source, and another moved it. The merge had it, and nothing was listed.

**Cause.** To a merge of lines a move is a deletion and an insertion, and the deletion agrees with the other side's.

**Fix.** `prose::merge` counts each line that is not blank, and gives up unless the result has it as often as both sides' changes make it. Both versions
are then kept. That also covers a line that both sides move to different places, which was doubled.

**Cost.** Those edits leave a conflict copy. An author with an older version still merges them.

**Tests.** The case of this name, which failed before the fix, and a unit test in prose.rs.
