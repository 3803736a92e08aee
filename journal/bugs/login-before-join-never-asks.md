# login-before-join-never-asks

**Found by.** The tester of the connectors, a model.

**How it showed.** `store login` before `join`, as the manual orders them, took a credential that could list and said
that revocations would wait for it.

**Cause.** It compared the credential with the spaces already joined, which were none.

**Fix.** With no space to compare, a credential that can list or undelete is asked about.

**Cost.** A script that logs in with such a credential before it joins needs `--yes`.

**Tests.** In `tests/cases`: `login-before-join-never-asks`.
