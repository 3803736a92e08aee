# sleeper-saves-on-restored-first-store

**Found by.** The tester of stores, backups and upgrades, a model, by trying restores around `store add`.

**How it showed.** A space grew from one store to three while a laptop slept, and the first store went back to a backup from before that.
The laptop's `sync` called a file saved, and `travel` removed it. The admin's `sync` and `check --repair` exited 0, and the
file never arrived. Without the journey it arrives only at the laptop's next `sync` after the sweep.

**Cause.** The laptop knows one home, which shows the first epoch as the newest. `sweep_again` deletes that epoch from the store
without reading its logs beyond the closing, so only their author can publish those manifests again.

**Fix.** Before it deletes an epoch from a restored home, a sweep reads on there in the log of every device that is not
closed out. What it finds is forwarded like any manifest that a closing missed. The sleeper itself cannot tell: its only home shows
it a whole, older space.

**Cost.** One get for each device, for each epoch that is swept from a restored home. A write that is saved there between
that reading and the sleeper's next look at the marker still needs its author to run again.

**Tests.** The case of this name, which failed before the fix.
