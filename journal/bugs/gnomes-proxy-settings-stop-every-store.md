# GNOME's proxy settings stop every store

**Found by.** A tester of the connectors, a model.

**How it showed.** With `all_proxy=socks://...`, every request failed with `invalid proxy setting "all"`.

**Cause.** That scheme was unknown.

**Fix.** It is read as `socks5://`, for rclone too.

**Cost.** None.

**Test.** The case of this name.
