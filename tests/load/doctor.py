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
    keeper, browser = (next((it["dev"] for it in events(record, "joined") if it.get(kind)), None) for kind in ("keeper", "browser"))

    def add(r, kind, **fields):
        r["events"].insert(-1, {"t": 0, "kind": kind} | fields)

    def upload(r, acked):
        add(r, "user", t=1, dev=browser, op="new", began=1, path="x", added=["b0"], removed=[], size=1, acked=acked)

    def list_and_say_safe(r):
        upload(r, None), add(r, "listed", t=2, dev=browser, path="x", version="v", size=1)
        add(r, "browser-status", t=4, dev=browser, began=3, state="in-sync")

    def keep_away(r):
        add(r, "device", dev=keeper, how="off", on=True)
        r["events"][:] = [it for it in r["events"] if it["kind"] != "revoke" or it["victim"] != keeper]

    if keeper:
        cases |= {
            "waits for every keeper": victim and keep_away,
            "only what it had": victim and (lambda r: r["requests"].append([1e6, 1e6, f"thief-{victim}", 0, "GET", "new", 200, 70_000])),
            "`moved` comes": victim and (lambda r: [it.update(t=1e6) for it in events(r, "claim", state="moved")]),
            "a keeper lists": lambda r: [it["lines"].clear() for it in events(r, "command", verb="ls")],
            "a keeper holds no": lambda r: add(r, "file", dev=keeper, path="x", tokens=None),
            "the vault held": lambda r: [line.update(vaulted_bytes=0) for it in events(r, "command") for line in it.get("lines", [])],
        }
    if browser:
        cases |= {
            "`Saved` lasts": lambda r: upload(r, 2),
            "says Safe only": list_and_say_safe,
            "did not save": lambda r: add(r, "refused", added=events(r, "final")[-1]["tree"].popitem()[1][1]),
            "browser's list within": lambda r: [it.update(t=it["t"] + 90) for it in events(r, "listed")],
            "bytes that were listed": every("read", tokens=["?"]),
            "no download begins": lambda r: claim(r, browser, "cut-off"),
            "with the folders' files": every("browser-final", tree={}),
            "ends safe": events(record, "browser-final") and every("browser-status", state="queued"),
            "no browser stops": every("browser-status", state="stopped"),
            "a copied profile": lambda r: add(r, "profile-tried", began=0, started=True, got=1),
            "a worker ends": every("worker", why="panicked"),
            "a browser gets in": lambda r: [it.pop("browser", None) for it in events(r, "joined")],
        }
    missed = 0
    for rule, falsify in cases.items():
        if falsify:
            falsify(doctored := {"events": copy.deepcopy(record["events"]), "requests": record["requests"][:]})
            caught = [name for name, found in check(doctored)[1].items() if rule in name and len(found) > len(before.get(name, []))]
            missed += not caught
            print("caught:" if caught else "MISSED:", caught[0] if caught else rule)
    return missed
