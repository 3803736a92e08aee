# rclone variables that are meant for other work reach the store

**How it showed.** `RCLONE_RC` opened a port or stopped the store, and `RCLONE_USER` had it refuse every request. The unit of `cranny service` lacked `RCLONE_CONFIG`.

**Cause.** rclone takes any option from a variable, and only ten were removed.

**Fix.** All options of its servers, its remote control and its metrics are removed, and a test compares that list with rclone's help. Passing only known variables was rejected, since users need those of a hundred back ends. The unit has the variables that name files and programs, and the command warns of the others, which may be secret.

**Test.** [The case of this name](../../tests/cases/stores/rclone-variables-meant-for-other-work-reach-the-store.py).
