# order-says-done-of-a-laptop-that-is-rejoining

**Found by.** A model, as a tester of organisations.

**How it showed.** A laptop that had been revoked from its only space joined again in the same folder. An order for it said `done`, and it then read a later file.

**Cause.** A device that is out of all its spaces drew a new tag when it joined again. The office heard of that tag only after the admission, so the order named the old tag alone, and the old entry's revocation answered it.

**Options.** A hello under the new tag before the request would mend this, but an order from before it would still name only the old tag. Dropping the enrolment with the tag would let the laptop in by an ordinary invite, as a stranger to every order.

**Fix.** An enrolled device keeps its tag.

**Cost.** None. A device that still has another space always kept its tag.

**Tests.** The case of this name.
