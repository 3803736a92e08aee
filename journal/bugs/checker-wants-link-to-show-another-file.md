# The simulator's "a link lags" was the checker's mistake

**Found by.** The simulator, `faults` 771132.

**How it showed.** A link said that its file was deleted, while its document had a live file.

**Cause.** The document was two files, `desk/2.txt` and `desk/4.txt`. The first was shared and then deleted. The product
was right not to show the second, and the checker dated from when a link showed any live side.

**Fix.** The checker accepts "deleted" where a file of the document is deleted, and no other has its name or was made from it.

**Cost.** In such a document the checker does not tell which of the files a link was made for.

**Tests.** `a_link_keeps_to_its_own_file_of_a_pair_from_an_earlier_release` has the product's side.
