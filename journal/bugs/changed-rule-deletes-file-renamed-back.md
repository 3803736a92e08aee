# Any change of the ignore rules had new files taken for old copies

**Found by.** The tester of clients, a model.

**How it showed.** A file that was taken out of the trash was removed again.

**Cause.** The index kept only a digest of the rules, so every unrecorded file was judged.

**Fix.** It keeps the rules' text, and only what earlier rules left out is judged.

**Cost.** None.

**Tests.** In `tests/cases`: `changed-rule-deletes-file-renamed-back`.
