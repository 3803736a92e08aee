"""An operator, his people and their spaces, made through the command line."""

import contextlib
import json
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import rig
from rig import Device, Line, Word


class Organisation:
    def __init__(self, world: rig.Rig, *people: str) -> None:
        self.world, self.operator = world, world.device("operator")
        self.store: list[Word] = ["--store", world.store.url, "--staleness", f"{int(world.store.stale * 1000)}ms"]
        self.kit = world.root / "office-kit"
        self.kit.write_text(self.operator.field("recovery_kit", "org", "create", self.operator.folder, *self.store))
        self.codes: dict[str, str] = {line["person"]: line["code"] for line in self.operator.do("org", "add", *people)}

    def device(self, person: str, name: str, is_enrolled: bool = True) -> Device:
        device = self.world.device(f"{person}-{name}", init=False)
        device.do("init", name, "--member", person)
        if is_enrolled:
            device.do("org", "join", self.codes[person])
        return device

    def space(self, admin: Device, name: str) -> str:
        """Makes and attaches a space, and gives its label."""
        admin.do("create", admin.folder / name, *self.store)
        return str(admin.field("space", "org", "attach", admin.folder / name))

    def revoke(self, *args: Word, timeout: str = "300s") -> tuple[int, dict[str, Line], Line]:
        """The exit status, each space's last line, and the last summary."""
        status, lines = self.operator.attempt("org", "revoke", *args, "--timeout", timeout, limit=400)
        summaries = [line for line in lines if "spaces" in line]
        return status, {line["space"]: line for line in lines if "space" in line}, summaries[-1] if summaries else {}

    def leave_order(self, *args: Word, until: Callable[[], object] = lambda: True) -> tuple[int, dict[str, Line], Line]:
        """Gives an order that cannot finish. Its timeout grows until a loaded machine gets as far as a summary."""
        for timeout in ("3s", "15s", "60s", "200s"):
            if (outcome := self.revoke(*args, timeout=timeout))[2] and until():
                return outcome
        raise rig.Short(f"the order never gets out: {self.operator.stderr[-120:]!r}")

    @contextlib.contextmanager
    def waiting_order(self, *args: Word) -> Iterator[Callable[[], Line]]:
        """Gives an order that has to wait. The result waits for `done`, and gives the last summary."""
        argv = self.operator.argv("org", "revoke", *args, "--timeout", "400s")
        with subprocess.Popen(argv, env=self.operator.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as order:
            summaries = (line for line in map(json.loads, rig.present(order.stdout)) if "spaces" in line)

            def finish() -> Line:
                last: Line = [{}, *summaries][-1]
                rig.expect(order.wait(60) == 0 and last["state"] == "done", f"the order ends with {last}")
                return last

            try:
                rig.expect(next(summaries)["state"] == "pending", "the order does not wait for the admin who is off")
                yield finish
            finally:
                order.kill()


def names_put(device: Device, *args: Word) -> set[str]:
    """Runs a command, and gives the names that it has put."""
    log = device.rig.store.log
    before = len(log)
    device.do(*args)
    return {it.name for it in log[before:] if (it.who, it.method) == (device.name, "PUT")}


def drop_puts(device: Device, names: set[str]) -> None:
    """From now on, the store acknowledges this device's puts of these names and keeps none."""
    answer = device.rig.store.answer

    def drop(who: str, method: str, name: str, headers: rig.Headers, body: bytes) -> rig.Answer:
        return (204, b"") if (who, method) == (device.name, "PUT") and name in names else answer(who, method, name, headers, body)

    device.rig.store.answer = drop  # type: ignore[method-assign]


def kill_at_put(device: Device, names: set[str], *args: Word, lands: bool) -> None:
    """Runs a command, and kills it at its first put of one of these names."""
    store, reached, killed = device.rig.store, threading.Event(), threading.Event()
    answer = store.answer

    def watch(who: str, method: str, name: str, headers: rig.Headers, body: bytes) -> rig.Answer:
        if (who, method) != (device.name, "PUT") or name not in names:
            return answer(who, method, name, headers, body)
        outcome = answer(who, method, name, headers, body) if lands else (503, b"")
        reached.set()
        killed.wait()
        return outcome

    store.answer = watch  # type: ignore[method-assign]
    with subprocess.Popen(device.argv(*args), env=device.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        try:
            rig.wait_until(lambda: reached.is_set() or command.poll() is not None, 300, "setting up: the put")
        finally:
            command.kill()
    killed.set()
    store.answer = answer  # type: ignore[method-assign]
    rig.expect(reached.is_set(), f"setting up: `{args[0]}` ends without that put")


def admit(admin: Device, joiner: Device, name: str, *options: Word) -> Path:
    """The admin is running."""
    joiner.do("join", admin.field("invite", "invite", admin.folder / name, *options), joiner.folder / name)
    return joiner.folder / name


def leave_request(joiner: Device, invite: str, folder: Path) -> None:
    """The sponsor is off. The timeout grows until a loaded machine gets as far as waiting for it."""
    for timeout in ("5s", "20s", "100s"):
        joiner.attempt("join", invite, folder, "--timeout", timeout)
        if "The request stands" in joiner.stderr:
            return
    raise rig.Short(f"setting up: `join` leaves no request: {joiner.stderr[-200:]!r}")


def is_out(device: Device, folder: Path) -> bool:
    return device.attempt("sync", folder)[0] == rig.REVOKED
