# `done` says nothing of a login that has come to list

**How it showed.** A lost laptop's own login could not list at its last trial, and was widened afterwards. Nobody else can try it, so `done` came.

**Fix.** `done` names each such login, and waits for the word that it is cancelled or checked. [The journal](../what-done-asks.md) has the design.

**Tests.** `login-that-gains-listing-after-a-theft-is-not-waited-for`.
