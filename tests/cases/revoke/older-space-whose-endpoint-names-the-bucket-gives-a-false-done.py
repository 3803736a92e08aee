"""An earlier release has made a space on Garage, with the bucket's own address as the endpoint: `http://HOST/BUCKET` or `http://BUCKET.HOST`.

It took the key for one that cannot list. The devices are updated, and a laptop is stolen.

Right: the space still syncs, and `done` waits for the key's cancellation. A new space is refused such a URL. CONTROL=1 gives the server's address alone.
"""

from urllib.parse import urlsplit

from hosted import pair
from rig import CONTROL, Rig, bar, expect, need, program
from servers import GARAGE_DOMAIN, front, garage


@bar
def check() -> str:
    for is_in_host in False, True:
        with Rig() as rig, garage(rig.root) as server, front(server.endpoint, lambda *_: None) as proxy:
            own = f"http://bar.{GARAGE_DOMAIN}:{urlsplit(server.endpoint).port}" if is_in_host else f"{server.endpoint}/bar"
            url = f"s3://bar/space?endpoint={server.endpoint if CONTROL else own}"
            rig.cranny = need("cranny-0.3.0")
            desk, laptop = pair(rig, [url], server.env | {"http_proxy": proxy})
            rig.cranny = program("cranny")
            laptop.write("notes.txt", b"names")
            rig.settle(laptop, desk)
            expect(desk.tree() == {"notes.txt": b"names"}, f"{url} no longer syncs")

            states = {line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")[1]}
            expect("cut-off" in states and "done" not in states, f"on {url}, `revoke` says {states}: {desk.stderr[-200:]}")
            expect(desk.field("can_list", "store", "list"), f"on {url}, the key is not known to list: {desk.stderr[-200:]}")
            status = desk.attempt("store", "check", url.replace("/space", "/new"))[0]
            expect(status == 0 if CONTROL else "leads into a bucket" in desk.stderr, f"`store check` exits {status}: {desk.stderr}")
    return "both spaces sync, and `done` waits"
