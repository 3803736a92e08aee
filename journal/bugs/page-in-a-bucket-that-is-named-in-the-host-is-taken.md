# A page in the store's own bucket is taken

**Found by.** A tester of the connectors, a model.

**How it showed.** `cranny page https://BUCKET.HOST/...` exited 0, though anyone with the key of the store can replace that page.

**Cause.** The address was compared only with the endpoint.

**Fix.** Both forms are refused, whichever the URL of the store uses.

**Cost.** A space that has named such a page makes no links until an admin names another.

**Test.** The case of this name.
