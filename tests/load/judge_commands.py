"""Commands do and answer what their documents say."""

import re

from common import HELD, TOKEN
from facts import overlaps


def apply(facts, judge):
    of, options, calm, revoked, joined = facts.of, facts.options, facts.calm, facts.revoked, facts.joined
    answers, paused, evicted, read_only, added = facts.answers, facts.paused, facts.evicted, facts.read_only, facts.added
    sighted, finals, last, kept = facts.sighted, facts.finals, facts.last, facts.kept
    for it in of["card-checked"]:
        if it["exit"] == 0:
            judge("`card check` lists the space", len(it["lines"]) == 1, str(it))
    for it in of["card-cracked"]:
        judge("a card opens no document", not it["documents"], str(it))
    for it in of["travelled"]:
        judge("`travel` exits 0 only if nothing is left", it["exit"] or not it["left"], str(it))
    for it in finals if of["ignored"] else []:
        judge(
            "ignored files stay where they are",
            all(name.endswith(f"-{it['dev']}.private") for name in it["private"]),
            f"{it['dev']}: {it['private']}",
        )
    for it in of["braked"]:
        gone = [
            f
            for f in of["file"]
            if f["path"].startswith(it["base"] + "/")
            and f["tokens"] is None
            and f["dev"] != it["dev"]
            and f["dev"] not in revoked
            and not overlaps(evicted[f["dev"]], f["t"] - 3, f["t"])
            and not any(r["dev"] == f["dev"] and 0 <= f["t"] - r["t"] < 3 for r in of["restored"])
        ]
        if it["dev"] not in revoked:
            judge(
                "a mass deletion is held, and undone",
                not gone
                and it["sync"] != 0
                and (it["undo"], it["back"]) == (0, 25)
                and sum(path.startswith(it["base"] + "/") for path in last) == 25,
                f"{it}, gone: {gone[:1]}",
            )
    for it in of["command"]:
        if it["verb"] == "check" and it["t"] > of["settled"][0]["t"] and it["lines"]:
            judge("missed copies are made again unasked", not it["lines"][0]["bad_copies"], f"{it['dev']} at {it['t']}: {it['lines'][0]}")
        judge("no answer shows a credential", TOKEN not in str(it), f"{it['dev']} {it['verb']} at {it['t']}")
    for it in answers:
        judge("`status` always has the same fields", it["lines"][0].keys() == answers[0]["lines"][0].keys(), f"{it['dev']} at {it['t']}")

    # History, restore and pauses.
    for it in of["versions"]:
        sizes = [size for _, size in reversed(it["saved"])]
        if it["exit"] != 75 and it["dev"] not in revoked:
            judge(
                "`history` lists each saved version",
                it["listed"] == sizes if options["history"].endswith("d") else it["listed"][:1] == sizes[:1],
                str(it),
            )
    for it in of["restored-version"]:
        if it["exit"] == 0:
            judge("`restore` puts that version in place, and can be taken back", it["got"] == [it["want"]], str(it))
    for path, it in {it["path"]: it for it in of["restored-version"]}.items():
        if it["exit"] == 0:
            judge("a finished `restore` lasts", path in last and last[path][1] == [it["want"]], f"{it} ends as {last.get(path)}")
    for it in of["paused"]:
        inside = [token for token, u in added.items() if it["began"] < u["began"] < it["t"]]
        moved = [
            token
            for token in inside
            for dev, t in sighted[token].items()
            if t < it["t"] and (dev == it["dev"]) != (added[token]["dev"] == it["dev"])
        ]
        judge("nothing is saved or fetched in a pause", not moved, f"{it}: {moved[:3]}")
        for a in (a for a in answers if a["dev"] == it["dev"] and it["began"] < a["began"] and a["t"] <= it["t"]):
            judge(
                "a pause shows",
                a["lines"][0]["state"] == "stopped" and (a["verb"] != "sync" or a["exit"] == 75),
                f"{a['dev']} {a['verb']} at {a['t']}: {a['exit']} {a['lines'][0]['state']}",
            )
    for it in answers:
        held = [w for w in it["lines"][0]["waiting"] if w["cause"] in HELD[2:]]
        if not any(r["dev"] == it["dev"] and r["t"] < it["t"] for r in of["restored"] + of["brought"]):
            judge("no backup is suspected where there was none", not held, f"{it['dev']} at {it['t']}: {held[:2]}")
    for it in of["command"]:
        if it["verb"] == "store" and it["args"][0] in ("restored", "remove") and it["exit"] in (0, 1) and it["dev"] not in revoked:
            judge(
                "`store restored` and `store remove` find nothing lost",
                it["exit"] == 0,
                f"{it['dev']} {it['args'][0]} at {it['t']}: {it['text'][-250:]}",
            )

    # Commands answer as documented.
    for it in of["command"]:
        where = f"{it['dev']} `{it['verb']}` at {it['t']} exits {it['exit']}: {it['text'][-250:]!r}"
        if it["verb"] == "check" and it["lines"] and "damaged" in it["lines"][0]:
            judge("`check` finds no damage", not it["lines"][0]["damaged"], f"{where} {it['lines'][0]}")
        elif it["exit"] >= 0:
            allowed = (
                it["exit"] in (0, 75)
                or it["dev"] in revoked
                or it["dev"] not in joined
                or (it["verb"] in ("history", "evict") and it["t"] < calm)
            )
            allowed |= it["verb"] == "compact" and overlaps(read_only[it["dev"]], it["began"], it["t"])
            judge("exit statuses", allowed, where)
        if not overlaps(paused[it["dev"]], it["began"], it["t"]):
            judge("`--timeout` bounds the wait", it["t"] - it["began"] < it["timeout"] + 10, f"{where} after {it['t'] - it['began']:.0f} s")
        if it["verb"] == "sync" and it["exit"] == 0 and it["lines"] and "queued" in it["lines"][0]:
            judge("`sync` exits 0 only when saved", not it["lines"][0]["queued"] and not it["lines"][0]["waiting"], where)
        if it["verb"] == "history" and it["exit"] == 0 and it["t"] > calm:
            judge("`history` has the current version", any(line["current"] for line in it["lines"]), where + str(it["args"]))
        if it["verb"] == "history" and it["exit"] == 0:
            times = [line["time"] for line in it["lines"]]
            judge(
                "`history` is newest first",
                all(a + 2 >= b for a, b in zip(times, times[1:])),
                f"{where} {it['args']} {[t % 1000 for t in times][:12]}",
            )
        if it["verb"] == "compact" and it["exit"] == 0 and options["history"].endswith("d"):
            judge("versions last the history period", not it["lines"][0]["versions_dropped"], where)
    for it in of["interrupted"]:
        judge("an interrupted command does not crash", "panick" not in it["text"] and it["exit"] not in (101, -6, -11), str(it))
    for it in of["restore"]:
        judge("`restore` brings a kept version back", it["got"] and it["got"][2] == it["size"] and "?" not in it["got"][1], str(it))
    for it in of["exit"]:
        judge("`run` ends only when told", it["exit"] < 0 and it["exit"] in (-9, -15) or it["dev"] in revoked and it["exit"] == 77, str(it))
    for it in of["event"]:
        judge("no false alarm of tampering", it["event"] != "tampering", str(it))
    for it in of["log"]:
        judge("the log names nothing", not re.search(r"http:|\.(bin|md|mid|big)\b", it["text"]), it["text"])
    judge("put, get and delete are enough", kept, "the space is empty, on stores that refuse all else")
    judge("stores see no content", not of["plaintext"], str(of["plaintext"][:2]))
    judge("(the harness ran cleanly)", not of["harness"], str(of["harness"][:1]))
