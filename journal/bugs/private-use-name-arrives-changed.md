# A name with a late private-use character arrives changed

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A name in valid UTF-8 that held U+10FFFF arrived with the byte 0xFF in its place. Nothing was listed.

**Cause.** platform/directory/names.rs lets U+10FF80 to U+10FFFF stand for stray bytes, and `as_text` does not escape those characters themselves.

**Fix.** A new file with such a character in its path is skipped and listed. Escaping would have changed what stored paths mean. The check is in the step
that saves, since a watcher's survey does not list the folders above its path. A name with both that character and a stray byte was left out with no word,
and is listed too. One that is recorded already goes on syncing, since an earlier release may have fetched it under that text.

**Tests.** The case of this name.
