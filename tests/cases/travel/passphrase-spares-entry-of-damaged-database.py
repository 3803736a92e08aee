"""`forget --force` cannot destroy the keys of an entry whose database is damaged, and a later `passphrase` says nothing.

Right: `passphrase` exits 1 and names the entry, and exits 0 once that is revoked.
"""

import re

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for database in (ben.home / "spaces").glob("*.db"):
            for file in database.rglob("*") if database.is_dir() else [database]:
                file.write_bytes(b"\xa5" * file.stat().st_size)
        ana.start()
        ben.do("forget", ben.folder, "--force")
        rig.expect("stay in the stores" in ben.stderr, f"set-up: its keys were destroyed: {ben.stderr}")
        ben.do("join", ana.field("invite", "invite", ana.folder), ben.folder)
        ben.env["CRANNY_NEW_PASSPHRASE"] = ben.env["CRANNY_PASSPHRASE"] = "five or more random words"
        status = ben.attempt("passphrase")[0]
        rig.expect(status == 1, f"`passphrase` exits {status}")
        ana.do("revoke", rig.present(re.search(r"`cranny revoke (\w+)`", ben.stderr))[1], "--since", "now")
        ben.do("passphrase")
        return "it names the entry"
