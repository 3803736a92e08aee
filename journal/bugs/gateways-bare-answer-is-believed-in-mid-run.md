# A gateway's bare 404 was believed in mid-run

**Found by.** A review of the known limits, by a model.

**How it showed.** On another maker's plain server, and for any link for a browser, `open` said that the link had ended while a gateway had no route.

**Cause.** Once a server had answered without `Cache-Control: no-store`, each bare 404 counted. Presigned gets never doubted one.

**Fix.** A bare 404 counts only if a later deletion of a random name gets another status, and the get is then repeated. A holder of presigned gets sends a wrong
signature instead, which a store refuses. A gateway that loses its route twice within those three requests still passes.

**Cost.** Up to three requests for each absent object on such a server, until it sends that header. The stores of the test harness now send it, as `cranny
serve` does.

**Tests.** The case of this name, and `gateways-empty-answer-ends-a-web-link`. Both failed before the fix.
