# A scripted `recover` could not be answered by a retry

**Found by.** A tester, a model, as a lead. A developer, also a model, showed it.

**How it showed.** Saves waited for a word on the other admins, and blamed a forgotten revocation, although there had been none.
`recover --yes` then exited 1, since the folder was already in the space.

**Cause.** Both pauses shared one message, and only a recovery in a terminal took up its open questions.

**Fix.** The pause has words of its own. Any `recover` takes up its own questions, and `--yes` keeps those admins. It does not answer
for one that another device knows as revoked.

**Cost.** None.

**Tests.** The case `scripted-recover-cannot-be-answered-by-a-retry`.
