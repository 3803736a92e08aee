# `ui` put the page's token on a command line

**Found by.** The tester of guards and secrecy, a model.

**How it showed.** Every user could read the lasting token in the arguments of `xdg-open`.

**Cause.** The address was passed as it is.

**Fix.** The browser gets a ticket, derived one way from the token. The program redirects it to the real address only on a connection of its
own user. A private file that redirects was rejected, since confined browsers cannot read hidden folders.

**Cost.** None.

**Tests.** The case of this name, and `door.test.js`.
