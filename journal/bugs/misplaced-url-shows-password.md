# misplaced-url-shows-password

**Found by.** The tester of the manual's steps, a model.

**How it showed.** A URL with a password that was typed in a folder's place, or with a slip in its scheme, was repeated
in the error. The same tester saw errors capitalise a path.

**Cause.** Only text that had been parsed as a URL was stripped of its login.

**Fix.** Every error is stripped, as it is printed, of the login of any argument that looks like a URL and is no file. A
sentence that begins with a path keeps its spelling.

**Cost.** None.

**Tests.** In `tests/cases`: `misplaced-url-shows-password`. Also `a_sentence_keeps_the_spelling_of_a_path`.
