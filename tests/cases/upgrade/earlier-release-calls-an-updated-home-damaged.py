"""Ana updates, which raises her space to the newest format, and then runs the earlier program again. It called the database damaged, and advised `forget --force`.

Right: each command tells her to install the latest and changes nothing, and this program then saves as before.
"""

from folders import put, settle, tree, use_program
from releases import FORMAT, format_on, install, old_space
from rig import bar, expect, need, release
from world import World


def goes_back_to(old: str) -> None:
    with World(1) as world:
        ana, ben = old_space(world, old, "ana", "ben")
        install(ana, ben)
        settle(ana, ben, ana)
        expect(format_on(ana) == FORMAT, "setting up: the format is not raised")
        use_program(ana, old)
        put(ana, "later.txt", b"words")
        for command in (["status"], ["sync"], ["forget", str(ana.folder), "--force"]):
            status, lines, said = ana.attempt(*command)
            is_clear = "install the latest" in " ".join(said.split()) and "damaged" not in f"{lines}{said}"
            expect(status and is_clear, f"`{command[0]}` of {old} exits {status}: {lines} {said[-300:]}")
        install(ana)
        settle(ana, ben)
        expect("later.txt" in tree(ben), "the file does not arrive after the second update")


@bar
def check() -> str:
    for old in (release(3), need("cranny-0.3.0")):
        goes_back_to(old)
    return "both say to install the latest"
