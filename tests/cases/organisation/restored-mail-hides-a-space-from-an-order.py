"""The organisation's only store goes back to before Ana let Dan into a space, which lies on another store. The operator
has read no report since, and Ana is off. He orders Dan out.

Right: the order does not say `done`. CONTROL=1 has him read the reports before the store goes back.
"""

import rig
from organisations import Organisation, admit


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org, store = Organisation(world, "ana", "dan"), world.store
        ana, dan = org.device("ana", "desk"), org.device("dan", "laptop")
        backup = {name: list(states) for name, states in store.states.items()}
        org.store[1] = store.parts(1)[0]
        org.space(ana, "news")
        ana.start()
        admit(ana, dan, "news")
        ana.stop()
        if rig.CONTROL:
            org.operator.do("fleet")
        with store.lock:
            store.states = backup | {name: states for name, states in store.states.items() if name.startswith("/s0/")}
        status, _, summary = org.leave_order("--person", "dan")
        rig.expect(status != 0, f"the order says {summary}, and Dan is in an attached space")
        return "it waits"
