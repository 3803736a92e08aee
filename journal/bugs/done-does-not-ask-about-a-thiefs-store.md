# `done` does not ask about a store that a stolen admin added (open)

**Found by.** A model that gave the proofs [a second reading](../second-reading-of-proofs.md), by reading only.

**How it shows.** The store stays after `done`, and can keep what later revocations delete.

**Cause.** Nothing asks who added a store.

**Attempt.** None. Asking about each that the lost admin ever added would ask at most revocations of a founder, so the revoker would have to note when it first saw each.

**Tests.** [An open case](../../tests/cases/done-does-not-ask-about-a-thiefs-store.py) shows that the store stays, unmentioned.
