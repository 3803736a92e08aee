# `card new` blames narrow credentials for an outage

**Found by.** A tester, a model.

**How it showed.** A store for content was out when a colleague joined. Her `card new` exited 1, and told her to get narrower credentials. They were narrow, and it named no store.

**Cause.** A credential is [left out](card-holds-a-login-that-lists-a-store-that-is-out.md) until it has been tried on each other store of its server. With none left, `card new` had only the answer for strong ones.

**Fix.** Before that answer it repeats those trials, and exits 75 with the store that leaves one open.

**Cost.** It waits for that store as any command does. If the store comes back during that wait, the old answer is given once more.

**Test.** The case of this name, which failed before the fix.
