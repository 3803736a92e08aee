# Lists left things out, or were out of date

**Found by.** The tester of the local page, a model.

**How it showed.** A deleted file was missing once its name was used again. Search missed decomposed accents and a dotted capital I. Each
page was sorted by itself. Compare kept old texts after a refusal.

**Cause.** Deleted and History went by the path's present file. Search only lowered the case. Nothing reloaded the comparison.

**Fix.** Both lists show every document. Search folds accents and case. A folder of up to 2,000 entries is sorted whole, and a larger one
keeps the service's order. Compare reloads.

**Cost.** Files asks for up to 2,000 entries at once, and not 200.

**Tests.** `crates/page/tests/shown.test.js`: those on a deleted file, a search, a folder's order and a comparison.
