"""An admin has made an invite that nobody has used yet, and its code is in the mail on a laptop. The laptop is revoked from its
only space: `done`. Its stock program then runs `join` with that code, on the same folder.

Right: a revocation ends the invites that were made before it, as far as that device goes, and the `join` says so.
The laptop is let in, and fetches what was saved after `done`.
With CONTROL=1 the laptop also has a space of its own, and is refused.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as world:
        ana = world.found("ana")
        laptop = world.join(ana, "laptop")
        if CONTROL:
            laptop.do("create", laptop.folder.parent / "own", "--store", world.store.url, "--staleness", "0s")
        laptop.do("sync")
        invite = ana.field("invite", "invite", ana.folder)
        ana.start()
        ana.do("revoke", "laptop", "--since", "now")
        ana.write("source.txt", b"Call on Mondays.\n")
        ana.do("sync")
        status, _ = laptop.attempt("join", invite, laptop.folder, "--timeout", "90s")
        laptop.attempt("sync", "--timeout", "20s")
        expect(not laptop.tree(), f"`join` exits {status}, and the revoked laptop has {sorted(laptop.tree())}")
        return f"`join` exits {status}, and the laptop has nothing"
