# A grant that was on its way outlasted `done`

**Found by.** The record checker, in the replay `faults --devices 40 --latency-ms 150 1500`, seed 880105. The first two sightings kept only
their counts, and four reruns had none. A fifth, on a busy machine, had it and kept its record.

**How it showed.** Two admins revoked two devices in the same second. The first one's rotation still included the other's target, and
granted it the new key. That admin then deleted its grants to the target. One put reached its store 0.7 s after the deletion, and the
thief was served it after `done`. Its key opened nothing, since that epoch had been emptied too.

Six seeds of that replay, 880100 to 880105, had 0, 0, 33, 0, 0 and 4 late sightings at d140b29, against 0, 0, 0, 26, 17 and 0 at 7115df5.

**Cause.** A grant counts once a quorum has it, and its last copy goes on in the background. `withdraw_grants` did not wait for that, and
runs once.

**Fix.** Every put that gives a device keys holds a token, and the withdrawal waits until none is left. That alone passed in the simulator
and failed on the real program: a slow grant is sent again, and the copy that was overtaken was dropped with its token. It now runs to its end.
A put that has timed out, or whose program has ended, can still land later, which is a [stated limit](../../docs/design/security.md#2-a-request-that-is-on-its-way-can-land-after-done).

**Cost.** `done` can wait for one request to time out. `cut off` does not wait.

**Tests.** The case `grant-on-its-way-outlasts-done`, and `a_grant_that_is_on_its_way_when_its_device_is_revoked_is_deleted`, in the simulator's `leftovers.rs`.
