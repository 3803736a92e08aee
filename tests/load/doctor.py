"""Shows that the checker can fail, by falsifying a record."""

import copy

from checker import check


def doctor(record):
    """Each falsification must add a breach of its rule."""

    def events(r, kind, **like):
        return [it for it in r["events"] if it["kind"] == kind and all(it.get(k) == v for k, v in like.items())]

    before = check(record)[1]
    users = events(record, "user")
    moved = {t for it in users for t in it.get("moved", [])} | {
        t for k in ("backup", "brought", "restoring") for it in events(record, k) for t in it["tokens"]
    }
    edit = next(
        it
        for it in users
        if it["saved"] and it["added"] and it["removed"] and it["added"][0][0] == "b" and not moved & {*it["removed"], *it["added"]}
    )
    victim = next((it["victim"] for it in events(record, "claim")), None)

    def file(t, token):
        return {"t": t, "kind": "file", "dev": edit["dev"], "path": "x", "tokens": [token]}

    def claim(r, dev, state):
        return r["events"].insert(-1, {"t": 0, "kind": "claim", "victim": dev, "state": state})

    def every(kind, **new):
        return events(record, kind) and (lambda r: [it.update(new) for it in events(r, kind)])

    cases = {
        "no write is lost": lambda r: [it["tree"].clear() for it in events(r, "final")],
        "stays removed": lambda r: events(r, "final")[-1]["tree"].update({edit["path"]: ["", edit["removed"], 1]}),
        "only users' bytes": lambda r: r["events"].insert(-1, file(0, "?")),
        "no folder goes back": lambda r: r["events"].__setitem__(slice(-1, -1), [file(0, edit["added"][0]), file(0, edit["removed"][0])]),
        "end equal": lambda r: events(r, "final")[0]["tree"].popitem(),
        "in every folder within": lambda r: [it.update(t=it["t"] + 90) for it in events(r, "file")],
        "end in step": lambda r: [it["lines"][0].update(queued=1) for it in events(r, "command", verb="status") if it["lines"]],
        "finds no damage": lambda r: events(r, "command", verb="check")[-1]["lines"][0].update(damaged=["x"]),
        "exit statuses": lambda r: events(r, "command", verb="ls")[-1].update(exit=101),
        "bounds the wait": lambda r: events(r, "command", verb="ls")[-1].update(timeout=-60),
        "stops without cause": lambda r: [
            it["lines"][0].update(state="stopped") for it in events(r, "command", verb="status") if it["lines"]
        ],
        "matches the folder": lambda r: events(r, "command", verb="ls")[-1]["lines"].clear(),
        "`run` ends": lambda r: events(r, "exit")[0].update(exit=101),
        "only the revoked": lambda r: claim(r, events(r, "final")[0]["dev"], "done"),
        "last activity": lambda r: [
            line.update(last_active=1) for it in events(r, "command", verb="devices", exit=0)[-20:] for line in it["lines"]
        ],
        "reaches the victim": lambda r: claim(r, events(r, "final")[0]["dev"], "cut-off"),
        "reaches others": lambda r: claim(r, edit["dev"], "cut-off"),
        "not told SAFE": lambda r: claim(r, edit["dev"], "cut-off"),
        "fetches nothing": victim and (lambda r: r["requests"].append([1e6, 1e6, victim, 0, "GET", "new", 200, 5000])),
        "live keys yield": victim
        and (
            lambda r: r["events"].insert(
                -1, {"t": 0, "kind": "crack", "victim": victim, "when": "done", "began": 0, "gains_by_kind": {"blob": 1}, "documents": 1}
            )
        ),
        "at `done`, touched": every("left-at-done", touched=1, left=[[0, "x"]]),
        "`card use` exits": every("card-used", exit=0, lines=[{"state": "pending", "why": "x"}]),
        "after `unshare`": events(record, "unshared", exit=0) and every("open", exit=0, tokens=["b0"]),
        "version last shared": every("open", exit=0, tokens=["b0"]),
        "opens until": every("open", exit=1, tokens=None),
        "lists each saved": every("versions", listed=[]),
        "puts that version": every("restored-version", got=["b0"]),
        "`exposure` names": every("exposure", held=["own/x"]),
        "the kit restores": lambda r: [it.update(when="x") for it in events(r, "final", when="kit")],
    }
    missed = 0
    for rule, falsify in cases.items():
        if falsify:
            falsify(doctored := {"events": copy.deepcopy(record["events"]), "requests": record["requests"][:]})
            caught = [name for name, found in check(doctored)[1].items() if rule in name and len(found) > len(before.get(name, []))]
            missed += not caught
            print("caught:" if caught else "MISSED:", caught[0] if caught else rule)
    return missed
