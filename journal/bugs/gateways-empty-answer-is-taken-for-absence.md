# A gateway's empty answer was taken for absence

**Found by.** The tester of the connectors, a model.

**How it showed.** While a gateway had no route, `sync` said that the keys were gone, `open` that the link had ended, and a holder dropped its watch over check-ins.

**Cause.** An empty 200 passed for an object that does not open, and a plain store's empty 404 was believed at once.

**Fix.** An empty 200 counts only if the store's known object is served, and is then asked for again. `cranny serve` has always sent `Cache-Control: no-store`, so a 404 without it is an outage once one with it has been heard. Before any answer, a deletion of a random name tells a store from a gateway. A witness after every 404 would have doubled the polls.

**Cost.** Up to two requests at the first contact with another maker's plain server.

A gateway that loses its route in mid-run has [its own entry](gateways-bare-answer-is-believed-in-mid-run.md).

**Tests.** The cases `gateways-empty-answer-is-taken-for-absence` and `gateways-empty-answer-ends-a-check-in-watch`.
