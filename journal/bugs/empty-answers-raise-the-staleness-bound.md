# Empty answers raise a store's staleness bound for good

**Found by.** A model, as a tester of the core.

**How it showed.** For 30 s a gateway answered an empty 200 for deleted objects. The bound of a store that was never stale went from 0 to 32 s.

**Cause.** Any answer for one of the 16 fresh names counted as that object, still served after its deletion.

**Fix.** Only the object's own byte counts. No thief can name it, so other bytes are an outage and need no trial. It costs nothing.

**Test.** [The case](../../tests/cases/stores/empty-200s-raise-the-staleness-bound-for-good.py).
