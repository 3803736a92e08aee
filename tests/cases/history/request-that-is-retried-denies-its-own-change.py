"""The store refuses the manifest of a restore or a settling once. The request then says that it has changed nothing, and the change arrives.

Its second attempt plans again, and takes the first attempt's version for someone else's work.

Right: the request ends well once the store is back. CONTROL=1: the store refuses nothing.
"""

import json
import socket
from collections.abc import Iterator
from typing import Any

import rig
from rig import CONTROL, Device, expect


def call(device: Device, request: dict[str, Any]) -> Iterator[Any]:
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(str(device.home / "socket"))
        line.sendall(json.dumps({"version": 1, "caller": {"timeout": {"secs": 100, "nanos": 0}}, "request": request}).encode() + b"\n")
        for text in line.makefile():
            yield (message := json.loads(text))
            if "End" in message:
                return


def versions(device: Device) -> dict[str, str]:
    replies = (it["Reply"] for it in call(device, {"Children": {"folder": str(device.folder), "limit": 99}}) if "Reply" in it)
    return {(entry := it["Browse"]["Entry"])["path"]: entry["file"]["version"] for it in replies}


def ask_through_outage(world: rig.Rig, device: Device, request: dict[str, Any]) -> Any:
    """Puts fail from when the change is in the catalogue until the request tries again. Gives its end."""
    before, answer, has_failed = versions(device), world.store.answer, CONTROL

    def refuse(who: str, method: str, name: str, headers: rig.Headers, body: bytes) -> rig.Answer:
        if method == "PUT" and not has_failed and versions(device) != before:
            return 500, b""
        return answer(who, method, name, headers, body)

    world.store.answer = refuse
    for message in call(device, request):
        has_failed |= "Retrying" in str(message) and versions(device) != before
    world.store.answer = answer
    expect(has_failed, f"no attempt failed: {message}")
    return message["End"]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in ("gone", "old"):
            ana.write(name, b"\0first " + name.encode())
        world.settle(ana, ben)
        first = ana.field("version", "history", ana.folder / "old")
        (ana.folder / "gone").unlink()
        ana.write("old", b"\0second")
        for device in (ana, ben):
            device.write("both", b"\0" + device.name.encode())
        world.settle(ana, ben)
        ana.start()
        rig.wait_until(lambda: (ana.home / "socket").exists() and ana.field("running", "status"), 120, "it runs")

        seen = versions(ana)
        file, copy = ({"path": str(ana.folder / name), "version": seen[name]} for name in sorted(seen) if name.startswith("both"))
        kept = ana.tree()[sorted(seen)[1]]
        requests: list[dict[str, Any]] = [
            {"Restore": {"path": str(ana.folder / "gone"), "remove_newer": False}},
            {"Restore": {"path": str(ana.folder / "old"), "version": first, "over": [seen["old"]], "remove_newer": False}},
            {"Settle": {"file": file, "copy": copy, "keeps_copy": True}},
        ]
        ends = [ask_through_outage(world, ana, request) for request in requests]
        world.settle(ana, ben)
        expect(ben.tree() == {"gone": b"\0first gone", "old": b"\0first old", "both": kept}, f"ben has {ben.tree()}")
        failures = [it["Err"]["message"] for it in ends if "Err" in it]
        expect(not failures, f"all three changes have arrived, but the requests said {failures}")
        return "all three changes have arrived, and were called saved"
