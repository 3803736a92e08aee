# Dead links and invites were listed as valid

**Found by.** The tester of the local page, a model.

**How it showed.** After a change of key, both were listed with their dates. The warning named links on other stores, and removing a store
ended its links with no word. Recover and Join then pointed to an Overview that the device lacked.

**Cause.** Nothing recorded which credential each rests on. A failure kept its cure when its hint was replaced, and the page shows the cure.

**Fix.** A `MadeWith` remark records that. Warnings go by the link's own stores. A new hint drops the cure.

**Cost.** One more manifest for each link for a browser. Links and invites from earlier releases have no such remark, so `store credential` makes it for them first.
Those whose key an earlier release replaced are still listed with their dates.

**Tests.** `crates/page/tests/keys.test.js`: those on a change of key and on the removal of a store.
