# Joining again forgot what the old entry had left

**Found by.** The tester of the operator's tools, a model.

**How it showed.** After a failed `join` on an old folder, `travel` found nothing to remove. A `join` that succeeded dropped a kept
`unshare` with no word.

**Cause.** The old slot was forgotten before the invite was tried, and only its revocations were passed on.

**Fix.** One write drops the slot and notes its folder and its abandoned keys, as it does when a join is refused later. `join` and `recover`
name the requests that they drop.

**Cost.** The user must repeat those requests.

**Tests.** `failed-rejoin-hides-the-folder-from-travel` and `joining-again-drops-a-kept-unshare`.
