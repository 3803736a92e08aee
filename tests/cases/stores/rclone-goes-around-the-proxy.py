"""rclone reaches a remote on this machine directly, around a proxy that Cranny's own requests obey.

The remote is WebDAV on 127.0.0.1, as through an SSH tunnel. The proxy is down. With `http_proxy` alone, or with `all_proxy` and a
`no_proxy` that names some other host, the `webdav+http://` URL fails as it should and the `rclone:` URL works.

Right: a proxy that fails is never gone around, by rclone either. CONTROL=1 sets `all_proxy` alone.
"""

import os

from hosted import free_port
from rig import CONTROL, Rig, bar, expect
from servers import ENV, webdav


@bar
def check() -> str:
    with Rig() as rig, webdav(rig.root / "dav") as server:
        desk, proxy, around = rig.device("desk"), f"127.0.0.1:{free_port()}", []
        settings = [{"http_proxy": f"http://{proxy}"}, {"all_proxy": f"socks5://{proxy}", "no_proxy": "intranet.example"}]
        for setting in [{"all_proxy": f"socks5://{proxy}"}] if CONTROL else settings:
            desk.env = ENV | {"RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DAV_TYPE": "webdav", "RCLONE_CONFIG_DAV_URL": server} | setting
            expect(desk.attempt("store", "check", f"webdav+{server}/space")[0] != 0, "set-up: the proxy was to be down")
            if desk.attempt("store", "check", "rclone:dav:space")[0] == 0:
                around.append(sorted(setting))
        expect(not around, f"rclone went around the proxy with {around}")
        return "the proxy is not gone around"
