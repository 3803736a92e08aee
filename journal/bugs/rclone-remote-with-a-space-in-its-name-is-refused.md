# An rclone remote with a space in its name is refused

**Found by.** A tester of the connectors, a model.

**How it showed.** "My Drive" was refused, with advice to name a remote from `rclone config`.

**Cause.** Only ASCII letters, digits and `-_.` were allowed.

**Fix.** The rule is now the same as in rclone. A name still holds no comma or quote, and begins with no dash, so it can carry no setting.

**Cost.** An earlier release cannot use such a store.

**Test.** The case of this name.
