# A spoiled download is called lost keys

**Found by.** A model, as a tester who checked a record of requests.

**How it showed.** Behind a proxy that spoiled a sole store's downloads, `sync` exited 1, said that the keys were gone, and advised a new invite.

**Cause.** A share that did not open counted as lost.

**Fix.** The keys are called lost only once [a trial](../unreadable-records.md) shows that the store holds garbage. Calling it an outage in every case would never tell a thief's victim to join again.
A store that refuses the trial still gets the old answer.

**Test.** [The case](../../tests/cases/stores/spoiled-downloads-are-called-lost-keys.py).
