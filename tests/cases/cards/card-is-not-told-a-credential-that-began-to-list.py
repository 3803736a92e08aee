"""A space's store begins to list after its probe. The device's card is kept on another.

Right: neither a new card's records nor those of a later pickup carry that credential, so the card cannot delete there, and `status` says
why. Once the store stops listing, a `sync` has the card cover the space.
"""

import contextlib
import subprocess
from http.client import HTTPConnection

from rig import NOT_FINISHED, Rig, bar, expect, present, program, wait_until


@bar
def check() -> str:
    argv = [program("cranny-lab"), "store", "--listen", "127.0.0.1:0", "--faults-on-stdin", "--exit-with-stdin", "--dir"]
    with Rig() as rig, subprocess.Popen([*argv, rig.root / "objects"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as store:
        laptop, hotel = rig.device("laptop"), rig.device("hotel", init=False)
        del laptop.env["http_proxy"], hotel.env["http_proxy"]
        host = present(store.stdout).readline().split("http://")[1].split()[0].strip('"/}')

        def can_list() -> bool:
            with contextlib.closing(HTTPConnection(host)) as connection:
                connection.request("GET", "/s/")
                return connection.getresponse().status == 200

        def check_withheld(when: str) -> None:
            status, lines = hotel.attempt("card", "check", card)
            expect(status == 1 and "can list" in lines[0]["why"], f"{when}, `card check` exits {status}: {lines}")
            expect("can list" in laptop.field("why", "status"), f"{when}, `status` gives another cause")

        laptop.do("create", laptop.folder, "--store", f"http://{host}/s", "--staleness", "0s")
        print('["--listing"]', file=store.stdin, flush=True)
        wait_until(can_list, 30, "the store begins to list")
        card = laptop.field("card", "card", "new", "--store", rig.store.url)
        check_withheld("at first")
        laptop.env["CRANNY_NEW_PASSPHRASE"] = laptop.env["CRANNY_PASSPHRASE"] = "seven quiet herons wade upstream"
        laptop.do("passphrase")
        laptop.do("sync")
        check_withheld("after a new pickup")
        expect(hotel.attempt("card", "use", card)[0] == NOT_FINISHED, "the card does not say `pending`")
        laptop.do("sync")

        print("[]", file=store.stdin, flush=True)
        wait_until(lambda: not can_list(), 30, "the store stops listing")
        laptop.do("sync")
        expect(hotel.field("state", "card", "use", card) == "cut-off", "the card stays without a credential that is narrow again")
        return "the card has the credential only while it is narrow"
