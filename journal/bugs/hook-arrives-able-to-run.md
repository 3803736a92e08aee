# hook-arrives-able-to-run

**Found by.** The tester of the clients, a model.

**How it showed.** `hooks/pre-commit.legacy` and `hooks/pre-commit.d/10-lint` arrived able to run, and hook managers run
those.

**Cause.** Only names without a dot, directly in `hooks`, lost the right.

**Fix.** Every file under a folder called `hooks` loses it.

**Cost.** A script under any folder called `hooks`, Git's or not, arrives without the right to run.

**Tests.** In `tests/cases`: `hook-arrives-able-to-run`.
