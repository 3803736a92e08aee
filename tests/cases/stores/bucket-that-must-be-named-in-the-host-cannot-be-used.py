"""Ana's provider takes a bucket's name only in the host name, as Tencent and Alibaba do. The store is Garage, behind a front that says so.

Right: `create` finds that out, and the space syncs and cuts a laptop off. With CONTROL=1 the front lets both forms pass.
"""

from urllib.parse import SplitResult, urlsplit

from hosted import pair
from providers import s3_error
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import GARAGE_DOMAIN, front, garage, s3_url


def only_hosts(method: str, url: SplitResult, headers: Headers) -> Answer | None:
    refusal = s3_error(403, "SecondLevelDomainForbidden", "Use the virtual hosted style.")[::2]
    return None if CONTROL or headers["Host"].startswith("bar.") else refusal


@bar
def check() -> str:
    with Rig() as rig, garage(rig.root) as server, front(server.endpoint, only_hosts) as proxy:
        url = s3_url(f"http://{GARAGE_DOMAIN}:{urlsplit(server.endpoint).port}")
        desk, laptop = pair(rig, [url], server.env | {"http_proxy": proxy})
        laptop.write("notes.txt", b"names")
        rig.settle(laptop, desk)
        expect(desk.tree() == {"notes.txt": b"names"}, "the file has not come")
        expect(desk.field("url", "store", "list") == url + ("" if CONTROL else "&style=host"), "the space does not remember the form")
        desk.do("store", "credential", desk.folder, url)
        states = {line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")[1]}
        expect("cut-off" in states and "done" not in states, f"`revoke` says {states}: {desk.stderr[-200:]}")
        return "it syncs, and the laptop is cut off"
