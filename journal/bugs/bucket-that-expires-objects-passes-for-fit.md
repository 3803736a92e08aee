# A bucket that expires objects passes for fit

**How it showed.** Under a lifecycle rule, the store answered each put with the day of its deletion. `store check`, `create` and `status` said nothing, and on that day the space was gone.

**Cause.** Nothing read `x-amz-expiration`.

**Fix.** The probe refuses such a store for a new space, and warns of one in use, whose credential must stay replaceable. Any later answer with a date is noted in the space's database as `sync` or `status` reports,
and the space then needs attention until `store check FOLDER` finds the rule gone. Failing such puts was rejected: it would stop the saves and the move that get a space off that store.

**Left.** A store that announces nothing shows no rule to a narrow key.

**Test.** [The case of this name](../../tests/cases/stores/bucket-that-expires-objects-passes-for-fit.py).
