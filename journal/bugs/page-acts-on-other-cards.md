# A held card's buttons acted on other cards

**Found by.** The tester of the local page, a model.

**How it showed.** Using or dropping one of two cards called ben/laptop took both. A double click also dropped the next row.

**Cause.** The page sent the name. The first click moved another row under the second.

**Fix.** Held cards have ids. The second half of a double click starts no request.

**Cost.** None.

**Tests.** `crates/page/tests/lost.test.js`: "the buttons of a held card act on that card alone".
