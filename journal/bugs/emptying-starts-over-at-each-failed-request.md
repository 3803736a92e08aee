# An emptying started over at each failed request

**Found by.** A tester, a model.

**How it showed.** On a store that failed one request in fifty, a stolen lender's `done` did not come in three minutes. It now takes 5 s.

**Cause.** A batch's copies, its deletions and their read-back each failed whole.

**Fix.** Each blob gets four tries. Deletions and read-backs that fail together are repeated blob by blob.

**Cost.** Up to three more requests for each blob in flight when a store goes out.

**Tests.** `tests/cases/vault/emptying-starts-over-at-each-failed-request.py`.
