# `travel` counted on a device that could not let it back in

**Found by.** The tester of cards, journeys and invites, a model.

**How it showed.** A writer left although the only admin had left too, or its card had been used.

**Cause.** A sibling counted as a way back, though only an admin admits. Used cards were not asked about.

**Fix.** Only an admin counts, and not one whose card was used or that is stepping down. The last-admin checks of `role` and `revoke` ask
the same.

**Cost.** None.

**Tests.** `travel-counts-on-a-sibling-with-no-admin-left` and `travel-counts-on-an-admin-whose-card-was-used`.
