"""`travel` says that its keys can be brought back from a store that keeps nothing, because that answered 503 to one trial.

It has dropped the space by then, so each later `travel` exits 1 too, and asks for a revocation.

Right: it exits 0, or 75 and then 0 once the store is well. CONTROL=1 has no fault.
"""

from urllib.parse import urlsplit

from hosted import pair
from rig import CONTROL, NOT_FINISHED, TOKEN, Rig, bar, expect
from servers import ENV
from versions import Relay


@bar
def check() -> str:
    with Rig() as rig, Relay(urlsplit(rig.store.url).netloc) as relay:
        desk, laptop = pair(rig, [relay.url], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        relay.refuses = lambda method, target: not CONTROL and "undelete" in target
        first, _ = laptop.attempt("travel")
        relay.refuses = lambda method, target: False
        second, _ = laptop.attempt("travel")
        figure = f"`travel` exits {first}, and {second} with the store well"
        expect(first in (0, NOT_FINISHED) and second == 0, figure)
        return figure
