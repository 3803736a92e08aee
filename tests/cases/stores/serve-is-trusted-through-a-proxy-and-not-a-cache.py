"""`cranny serve` gets a staleness bound of 0 through a proxy, and not through one that answers in its place.

The second nginx gives the same value of `Cranny-Fresh` every time, as a cache would that the probe did not catch out.
"""

from hosted import nginx, serve
from rig import TOKEN, Rig, bar, expect
from servers import ENV

REPLAY = "proxy_hide_header cranny-fresh; add_header cranny-fresh 1 always;"


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as store:
        desk, bounds = rig.device("desk"), []
        desk.env = ENV | {"CRANNY_STORE_TOKEN": TOKEN}
        for name, settings in (("plain", ""), ("replaying", REPLAY)):
            with nginx(rig.root / name, f"location / {{ proxy_pass {store}; {settings} }}") as proxy:
                bounds.append(desk.do("store", "check", f"{proxy}/{name}")[0]["staleness_s"])
        expect(bounds == [0, 5], f"the bounds are {bounds}")
        return f"the bounds are {bounds}"
