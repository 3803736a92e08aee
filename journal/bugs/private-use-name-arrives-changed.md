# A name with a late private-use character arrives changed

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A name in valid UTF-8 that held U+10FFFF arrived with the byte 0xFF in its place. Nothing was listed.

**Cause.** platform/directory/names.rs lets U+10FF80 to U+10FFFF stand for stray bytes, and `as_text` does not escape those characters themselves.

**Fix.** None, and none was tried.

**Tests.** The open case of this name.
