# A test of the page could reach another test's store

**Found by.** The page's test "a card outlasts a store that is busy", on a loaded machine.

**How it showed.** `create` got HTTP 401 with the token that the test had given its store. It was seen once.

**Cause.** The tests picked a free port, closed it, and then started a server there. Any other test's server could be given the port in
between. That explains the answer, though the other server was not identified.

**Fix.** A connection keeps the port bound until the test ends, as the cases' `free_port` does with a socket. The product is unchanged.

**Cost.** None.

**Tests.** None of its own. Every test that starts `cranny serve`, nginx or MinIO for the page uses it.
