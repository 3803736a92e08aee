"""One space's credential can list. Another's store lists for a while, and starts to keep deleted objects after the card was printed.

Right: no card is printed with a credential that lists, `status` names the first space, and the card says `pending` for both.
CONTROL=1: the second store keeps nothing, and is cut off.
"""

import contextlib
import subprocess
from http.client import HTTPConnection
from urllib.parse import urlsplit

from rig import CONTROL, NOT_FINISHED, Rig, bar, expect, present, program, wait_until


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as servers:
        laptop, hotel = rig.device("laptop"), rig.device("hotel", init=False)
        del laptop.env["http_proxy"], hotel.env["http_proxy"]

        def create(space: str, *faults: str) -> tuple[subprocess.Popen[str], str]:
            argv = [program("cranny-lab"), "store", "--listen", "127.0.0.1:0", "--dir", str(rig.root / space), *faults]
            argv += ["--faults-on-stdin", "--exit-with-stdin"]
            store = servers.enter_context(subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            url = "http://" + present(store.stdout).readline().split("http://")[1].split()[0].strip('"/}') + "/s"
            laptop.do("create", laptop.folder / space, "--store", url, "--staleness", "0s")
            return store, url

        def can_list(url: str) -> bool:
            with contextlib.closing(HTTPConnection(urlsplit(url).netloc)) as connection:
                connection.request("GET", "/s/")
                return connection.getresponse().status == 200

        _, listing = create("listed", "--listing")
        for options in [], ["--store", listing]:
            status, lines = laptop.attempt("card", "new", *options)
            expect(status == 1 and not lines, f"`card new` with only a credential that lists exits {status}")
        store, kept = create("kept")
        print('["--listing"]', file=store.stdin, flush=True)
        wait_until(lambda: can_list(kept), 30, "the store begins to list")
        status, lines = laptop.attempt("card", "new")
        expect(status == 1 and not lines, f"`card new` with a credential that has begun to list exits {status}")
        print("[]", file=store.stdin, flush=True)
        wait_until(lambda: not can_list(kept), 30, "the store stops listing")
        card = laptop.field("card", "card", "new")
        expect(laptop.field("card_uncovered", "status").endswith("listed"), "`status` names another space")
        if not CONTROL:
            print('["--undelete"]', file=store.stdin, flush=True)
            wait_until(
                lambda: not any(line["covered"] for line in hotel.attempt("card", "check", card)[1]), 30, "`card check` sees the trash"
            )
        status, lines = hotel.attempt("card", "use", card)
        states = {line["space"]: line["state"] for line in lines}
        expected = {"listed": "pending", "kept": "cut-off" if CONTROL else "pending"}
        expect(status == NOT_FINISHED and states == expected, f"the card exits {status}, and says {states}")
        return str({line["space"]: line["why"] for line in lines})
