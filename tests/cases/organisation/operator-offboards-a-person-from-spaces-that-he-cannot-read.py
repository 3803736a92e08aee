"""Dan is in two attached spaces with different admins, and in one that is not attached. He has two devices.

Right: one command takes him out of both attached spaces and counts the third. His devices are one member.
The operator's disk and all that he is shown hold no title and no folder's name.
"""

import json

import rig
from organisations import Organisation, admit, is_out

SECRETS = ("harbour-inquiry", "tax-leak", "book-club", "Ilse Varga passport")


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "bo", "dan", "eve")
        ana, bo, dan, phone = org.device("ana", "desk"), org.device("bo", "desk"), org.device("dan", "laptop"), org.device("dan", "phone")
        labels = {org.space(ana, "harbour-inquiry"), org.space(bo, "tax-leak")}
        ana.write("harbour-inquiry/Ilse Varga passport.txt", b"born 1971")
        ana.do("create", ana.folder / "book-club", *org.store)
        ana.start()
        bo.start()
        inside = [(dan, admit(ana, dan, "harbour-inquiry", "--person", "dan")), (dan, admit(bo, dan, "tax-leak"))]
        inside.append((phone, admit(ana, phone, "harbour-inquiry", "--person", "dan")))
        outside = admit(ana, dan, "book-club")
        dan.do("sync")
        owners = {line["person"] for line in ana.do("devices", ana.folder / "harbour-inquiry") if line.get("member") == "dan"}
        rig.expect(len(owners) == 1, f"Dan's two devices are {len(owners)} members")
        refused, _ = bo.attempt(
            "join", ana.field("invite", "invite", ana.folder / "harbour-inquiry", "--person", "eve"), bo.folder / "other"
        )
        rig.expect(refused == 1, f"Bo uses Eve's invite, and `join` exits {refused}")

        fleet = org.operator.do("fleet")
        names = [(line["person"], line["device"]) for line in fleet]
        rig.expect(names == [("ana", "desk"), ("bo", "desk"), ("dan", "laptop"), ("dan", "phone"), ("eve", None)], f"the fleet is {names}")
        rig.expect(all(line["card"] is False and line["unsaved_s"] == 0 for line in fleet[2:4]), f"Dan's devices show as {fleet[2:4]}")
        spaces = org.operator.do("fleet", "--spaces")
        rig.expect({line["space"] for line in spaces} == labels, f"the spaces are {spaces}")

        status, each, summary = org.revoke("--person", "dan")
        rig.expect(status == 0 and summary["state"] == "done", f"`org revoke` exits {status} with {summary} and {each}")
        rig.expect(set(each) == labels and summary["outside"] == 1, f"it covers {set(each)} and says {summary}")
        rig.expect(all(is_out(*it) for it in inside), "Dan still syncs an attached space after `done`")
        rig.expect(not is_out(dan, outside), "the order reached a space that is not attached")

        seen = json.dumps([fleet, spaces, each]).encode() + b"".join(it.read_bytes() for it in org.operator.home.rglob("*") if it.is_file())
        leaked = [it for it in SECRETS if it.encode() in seen]
        rig.expect(not leaked, f"the operator has {leaked}")
        return "Dan is out of both attached spaces"
