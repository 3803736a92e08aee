"""Two spaces share a store and its key. Ben and Cy take the next key with `store login`, before either space has it. One space then
changes to it, and on to a third. Ben runs throughout. Cy is off for both changes. The other space keeps the first key, which is cancelled.

Right: the other space goes on with the login. In the first, both stop using the login, and sync once that is cancelled too.
"""

import time

from hosted import serve
from rig import Device, Rig, bar, wait_until
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig:
        tokens = rig.root / "tokens"
        tokens.write_text("one\ntwo\nthree\n")

        def accept(*keys: str) -> None:
            tokens.write_text("".join(f"{key}\n" for key in keys))
            time.sleep(2)

        def has_login(device: Device, space: str) -> bool:
            return any(line.get("own_credential") for line in device.do("store", "list", device.folder / space))

        with serve(rig.root / "store", "--token-file", tokens, env=ENV) as url:
            ana, ben, cy = rig.device("ana"), rig.device("ben"), rig.device("cy")
            ana.env = ben.env = cy.env = ENV | {"CRANNY_STORE_TOKEN": "one"}
            ana.start()
            for space in ("news", "courts"):
                ana.do("create", ana.folder / space, "--store", url, "--staleness", "0s")
                for device in (ben, cy):
                    device.do("join", ana.field("invite", "invite", ana.folder / space), device.folder / space)
            for device in (ben, cy):
                device.env = ENV | {"CRANNY_STORE_TOKEN": "two"}
                device.do("store", "login", url)
                assert has_login(device, "news")
            ben.start()

            for key in ("two", "three"):
                ana.env = ENV | {"CRANNY_STORE_TOKEN": key}
                ana.do("store", "credential", ana.folder / "news", url)
            accept("two", "three")
            wait_until(lambda: not has_login(ben, "news"), 60, "Ben's giving up the login")
            cy.write("courts/note", b"by the login")
            cy.do("sync")
            wait_until(lambda: "courts/note" in ben.tree(), 60, "the other space's file")

            accept("three")
            cy.write("news/note", b"by the shared key")
            cy.do("sync", cy.folder / "news")
            wait_until(lambda: "news/note" in ben.tree(), 60, "the first space's file")
            return "each space gives the login up when it has shared that"
