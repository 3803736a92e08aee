# kit-cannot-enter-full-stores

**Found by.** The tester of the operator's tools, a model.

**How it showed.** With the only device lost and the stores at their quota, `recover --check` said that the kit works,
and `recover` exited 75 with no file. The stores held garbage, but only a device that is in can compact, or cut the lost
one off.

**Cause.** `recover` in engine/src/entry/recover.rs puts a pickup and its records before it fetches anything, and
`try_kit` only reads. `kit-cannot-pass-a-dead-store` is stopped by the same put.

**Fix.** It is open.

**Tests.** In `tests/cases`: `kit-cannot-enter-full-stores`, which is expected to fail.
