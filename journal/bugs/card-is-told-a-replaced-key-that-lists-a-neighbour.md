# A card is told a replaced credential that lists a neighbour

**Found by.** A tester of the changes to cards, a model.

**How it showed.** An admin replaces a credential that lists the space's other store on that server. A card made before its cancellation holds it.

**Cause.** Cards had just begun to try replaced credentials that are narrow, and those were tried only on their own store.

**Fix.** They are tried on its neighbours too.

**Cost.** No card sees such a credential begin to undelete, as with any that lists.

**Test.** The case of this name, which failed before the fix.
