# rclone reached a remote on this machine around the proxy

**Found by.** The tester of real stores, a model.

**How it showed.** With `http_proxy` alone, or with any `no_proxy`, a remote on 127.0.0.1 worked while the proxy was down.

**Cause.** Go exempts such addresses. The setting that overrides this forces the proxy on every request, so it was used
only where no request could be exempt.

**Fix.** The remote's address is read from its settings. If it is on this machine and due to go through a proxy, or
rclone hides it, that proxy is forced.

**Cost.** With a proxy set, each start of rclone runs it once more to read the address. A remote whose address is hidden
goes through the proxy even if `no_proxy` exempts it.

**Tests.** The case `rclone-goes-around-the-proxy`.
