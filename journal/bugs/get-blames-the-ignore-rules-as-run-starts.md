# get-blames-the-ignore-rules-as-run-starts

**Found by.** CI, under heavy load.

**How it showed.** `get`, typed as `cranny run` started, said that the ignore rules left its file out.

**Cause.** By reading: a round that began before the folder had a driver only looks. It settled the path, and the wish went with that.

**Fix.** `get` wishes once more for what it still lacks. Every round acts by then.

**Cost.** None.

**Tests.** `exposure_lists_a_file_that_was_fetched_just_before_the_device_went_dark` showed it once. No test forces that order.
