"""A server's `cranny run` logs to a file. One store goes out, and then refuses the key. An admin lets a device in, promotes it and revokes it.

Right: the log has a line for each, and names no person, device or folder.
"""

import json
import subprocess
import time

import rig as harness
from rig import Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        ana, urls, refusal = rig.device("ana"), rig.store.parts(3), 0
        ana.do("create", ana.folder, *(word for url in urls for word in ("--store", url)), "--staleness", "0s")
        server, log, answer = rig.join(ana, "server"), rig.root / "log", rig.store.answer

        def faulty(who: str, method: str, name: str, headers: harness.Headers, body: bytes) -> harness.Answer:
            is_refused = refusal and who == "server" and name.startswith("/s2/")
            return (refusal, b"") if is_refused else answer(who, method, name, headers, body)

        def reasons(event: str) -> list[str]:
            lines = [json.loads(line) for line in log.read_text().splitlines(keepends=True) if line.endswith("\n")]
            return [line.get("why", "") for line in lines if line["event"] == event]

        def await_line(event: str, part: str, count: int = 1) -> None:
            def is_logged() -> bool:
                time.sleep(1)
                server.write("busy", str(len(rig.store.log)).encode())
                return sum(part in why for why in reasons(event)) >= count

            wait_until(is_logged, 180, f"the log says {event} with {part!r}")

        rig.store.answer = faulty
        with log.open("w") as output:
            server.daemon = subprocess.Popen(server.argv("run"), env=server.env, stdout=output)
        await_line("opened", "")
        for count, (refusal, cause) in enumerate([(503, "/s2"), (401, "credential")], 1):
            await_line("store-failing", cause)
            refusal = 0
            await_line("store-back", "/s2", count)

        ana.start()
        rig.join(ana, "zanzibar")
        await_line("device-joined", "writer")
        ana.do("role", ana.folder, "zanzibar", "admin")
        await_line("role-changed", "admin")
        ana.do("revoke", "zanzibar", "--since", "now", "--until", "cut-off")
        await_line("device-removed", reasons("device-joined")[-1][:8])
        named = [word for word in ("zanzibar", "owner-of", str(rig.root)) if word in log.read_text()]
        expect(not named, f"the log names {named}")
        return "the log tells of each"
