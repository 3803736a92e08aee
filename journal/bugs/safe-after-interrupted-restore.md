# `status` said SAFE with a manifest unsaved

**Found by.** The tester of stress, a model.

**How it showed.** After Ctrl-C during a `restore` on a silent network, the folder showed a state that no store had,
under `SAFE`.

**Cause.** The folder learnt of such a manifest only from the save's error, and that save was dropped.

**Fix.** Each full survey, and so each verdict, compares the chain with what the stores have acknowledged.

**Cost.** A pass over the catalogue when a full survey meets an unsaved manifest.

**Tests.** The case `safe-after-interrupted-restore`.
