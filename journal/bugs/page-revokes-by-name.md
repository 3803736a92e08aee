# The page revoked by name, or by one id

**Found by.** The tester of the local page, a model.

**How it showed.** A laptop that had joined two spaces twice was four rows. Cutting one off said "Done", and it synced on. A replacement
with its predecessor's name was refused as ambiguous. Remove and a recovery showed ids in place of names.

**Cause.** A request took only text, which was a name or one entry's id, and was also its label. The words for each stage were fixed.

**Fix.** `Revoke::picked` carries an entry's id or a device's tag beside a name that selects nobody. A list of ids would have missed a space
that cannot be read. The page names the spaces that a stage covers, and says so when another entry stays.

**Cost.** None.

**Tests.** `crates/page/tests/lost.test.js`: the first four.
