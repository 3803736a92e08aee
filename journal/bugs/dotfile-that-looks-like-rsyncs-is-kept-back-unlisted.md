# A dotfile that looks like rsync's is kept back, and not listed

**Found by.** A model that tested the [rule for rsync's temporary files](rsync-publishes-an-ignored-file.md), which brought it.

**How it showed.** With `.env` ignored, `.env.Docker` and `.env.SAMPLE` were never saved, and `status` named neither.

**Cause.** Any ending of six letters and digits with a capital counted as drawn at random.

**Fix.** Only one with a small letter, and a capital after its first place, counts so. The others are kept back and listed, until a rule with `!` names them.

**Cost.** About one temporary file in fifteen more is listed while it is written.

**Test.** [The case of this name](../../tests/cases/ignore-rules/dotfile-that-looks-like-rsyncs-is-kept-back-unlisted.py).
