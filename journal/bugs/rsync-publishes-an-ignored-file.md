# rsync published an ignored file

**Found by.** A tester, a model.

**How it showed.** With `*.wav` ignored, a slow rsync into a folder or a mount gave colleagues `.interview.wav.i9gdbM`, and they could restore it afterwards.

**Cause.** No rule named rsync's temporary file, and a growing file is saved every 15 s.

**Fix.** `.NAME.XXXXXX` is kept back with `NAME` or `.NAME`. If its ending has no capital, a person may have chosen it: then it is listed, and it syncs if `NAME` has no dot, as `.env.sample` does.

**Cost.** A document such as `.env.Backup` stays back with `.env`, until a rule with `!` names it. One in 26 of rsync's endings has no capital, and an ignored name with no extension is then still published. So are other programs' temporary files, unless they add a known ending such as `.part` or `.tmp`.

**Tests.** [The case of this name](../../tests/cases/ignore-rules/rsync-publishes-an-ignored-file.py), and [`ignored-file-is-published-under-a-temporary-name`](../../tests/cases/ignore-rules/ignored-file-is-published-under-a-temporary-name.py).
