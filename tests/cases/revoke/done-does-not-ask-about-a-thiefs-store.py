"""A thief adds a store of his own with a stolen admin's laptop. The other admin revokes that laptop, with a `--since` from before.

Right: `revoke` names that store or does not say `done`, or the space no longer uses it. CONTROL=1 adds no store.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, laptop = rig.device("desk"), rig.device("laptop")
        ours, thiefs = rig.store.parts(2)
        desk.do("create", desk.folder, "--store", ours, "--staleness", "0s")
        invite = desk.field("invite", "invite", desk.folder, "--admin")
        desk.start()
        laptop.do("join", invite, laptop.folder)
        desk.stop()
        rig.settle(desk, laptop)
        if not CONTROL:
            laptop.do("store", "add", laptop.folder, thiefs, "--staleness", "0s")
        _, lines = desk.attempt("revoke", "laptop", "--since", "1h", "--yes")
        is_silent = "done" in {line.get("state") for line in lines} and thiefs not in f"{lines}{desk.stderr}"
        expect(not (is_silent and thiefs in str(desk.do("store", "list"))), "`done` with no word of the thief's store, which stays in use")
        expect(CONTROL or thiefs in str(desk.do("status")), "`status` does not name the store")
        desk.do("devices", "--checked")
        desk.do("revoke", "laptop", "--since", "1h", "--yes")
        return "no thief's store stays unmentioned"
