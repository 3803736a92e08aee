"""A laptop is in `news`, and has asked to enter `legal` with an invite from the lawyer, who is off. It is stolen. The desk, an admin of
both spaces, revokes it and is told `done`. The lawyer is not in `news`, so her next sync lets the laptop into `legal`.

Right: after `done` the stock client fetches nothing new (B5, RV16). CONTROL=1: the lawyer is in `news` too.
"""

from rig import CONTROL, bar, expect
from spaces import create, let_in, machine, states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        desk, laptop, lawyer = (
            machine(world, name, name, owner) for name, owner in (("desk", "ana"), ("laptop", "ben"), ("lawyer", "cai"))
        )
        create(desk, "news")
        create(desk, "legal")
        let_in(desk, laptop, "news")
        let_in(desk, lawyer, "legal", "--admin")
        if CONTROL:
            let_in(desk, lawyer, "news")
        invite = lawyer.do("invite", lawyer.root / "legal")[0]["invite"]
        expect(laptop.attempt("join", invite, laptop.root / "legal", timeout=3)[0] == 75, "setting up: the join does not wait")
        said = states(desk.attempt("revoke", "laptop", "--since", "1h", timeout=30)[1])[-1]
        (desk.root / "legal/sources.txt").write_text("saved after the revocation")
        for device in (desk, lawyer, laptop, lawyer, laptop):
            device.attempt("sync", timeout=10)
        got = sorted(file.name for file in (laptop.root / "legal").glob("*.txt"))
        figure = f"`revoke` says {said}, and the stolen laptop then fetches {got} from `legal`"
        expect(said != "done" or not got, figure)
        return figure
