"""What the rules need of a record: who was out when, and when each change was called saved."""

import collections
import math
from types import SimpleNamespace

from common import SAFE


def spans(events, key, is_on):
    found, since = collections.defaultdict(list), {}
    for it in events:
        if is_on(it):
            since.setdefault(key(it), it["t"])
        elif key(it) in since:
            found[key(it)[0]].append((since.pop(key(it)), it["t"]))
    for name, t in since.items():
        found[name[0]].append((t, math.inf))
    return found


def first_stretch(start, bad, length=32):
    for a, b in sorted(bad):
        if a < start + length and b > start:
            start = b
    return start + length


def overlaps(bad, a, b):
    return any(x < b and a < y for x, y in bad)


def brief(it):
    return f"{it['op']} of {it['path']} on {it['dev']} at {it['t']}, called saved at {it['saved']}"


def called_safe(of, change):
    """When a browser that showed an upload with no `Saved` said that all was saved."""
    own = [
        it for kind in ("listed", "restored", "browser-status") for it in of[kind] if it["dev"] == change["dev"] and it["t"] > change["t"]
    ]
    shown = math.inf
    for it in sorted(own, key=lambda it: it["t"]) if change["op"] == "new" else []:
        if it["kind"] == "restored":
            break
        if it["kind"] == "listed" and it["path"] == change["path"]:
            shown = it["t"] if it["version"] else math.inf
        elif it["kind"] == "browser-status" and it["began"] > shown and it["state"] in SAFE:
            return it["t"]


def gather(record):
    of = collections.defaultdict(list)
    for event in record["events"]:
        of[event["kind"]].append(event)
    options, end, calm = {"keepers": 0} | of["space"][0]["options"], record["events"][-1]["t"], of["calm"][0]["t"]
    claims = {(it["victim"], it["state"]): it["t"] for it in of["claim"]}
    revoked = {it["victim"]: it["t"] for it in of["revoke"]} | {it["dev"]: it["t"] for it in of["leaving"]}
    carded = {it["victim"] for it in of["revoke"] if it.get("card")}
    joined = {it["dev"]: it["t"] for it in of["joined"]}
    answers = [it for it in of["command"] if it["verb"] in ("status", "sync") and it["lines"] and "queued" in it["lines"][0]]

    keepers, browsers = ({it["dev"] for it in of["joined"] if it.get(kind)} for kind in ("keeper", "browser"))

    # A browser's list stands for a folder. `unread` has the versions in it that nobody downloaded.
    held = {it["version"]: it["tokens"] for it in of["read"]}
    unread = [it for it in of["listed"] if it["version"] and it["version"] not in held]
    of["file"] = sorted(of["file"] + [it | {"tokens": held.get(it["version"])} for it in of["listed"]], key=lambda it: it["t"])

    # When devices and stores were out.
    away = spans(of["device"], lambda it: (it["dev"], it["how"]), lambda it: it["on"])
    paused, cut_off, down, evicted, stopped = (
        spans([it for it in of["device"] if it["how"] == how], lambda it: (it["dev"],), lambda it: it["on"])
        for how in ("frozen", "cut", "down", "evicted", "stopped")
    )
    out = spans(of["store"], lambda it: (it["store"],), lambda it: it["how"])
    any_out = [span for it in out.values() for span in it] + [(it["t"] - it["seconds"], it["t"]) for it in of["lag"] if it["seconds"] > 2]
    dead = spans(
        of["store"], lambda it: (it["store"],), lambda it: it["how"] not in (None, "full", "rationed")
    )  # these two excuse no late news
    most_out = [
        (max(a[0], b[0]), min(a[1], b[1]))
        for i in dead
        for j in dead
        if i < j
        for a in dead[i]
        for b in dead[j]
        if a[0] < b[1] and b[0] < a[1]
    ]
    most_out = (sum(dead.values(), []) if options["stores"] < 3 else most_out) + any_out[sum(map(len, out.values())) :]
    any_out += spans(of["swap"], lambda it: (0,), lambda it: it["on"])[0]  # `done` waits until the old store is destroyed
    absent = {dev: away[dev] + [(0, joined[dev]), (revoked.get(dev, math.inf), math.inf)] for dev in keepers}
    edges = sorted({t for it in absent.values() for span in it for t in span})
    no_keeper = [(a, b) for a, b in zip(edges, edges[1:]) if all(overlaps(it, a, b) for it in absent.values())]
    dirty = [(it["t"], next((r["t"] for r in of["repaired"] if r["t"] > it["t"]), math.inf)) for it in of["storedisk"]]
    rekeying = [(t, claims.get((victim, "done"), math.inf)) for victim, t in revoked.items()]

    # When each change was called saved.
    safe = collections.defaultdict(list)
    for it in answers:
        if it["lines"][0]["state"] in SAFE and it["lines"][0]["queued"] == 0 and not it["lines"][0]["held_deletions"]:
            safe[it["dev"]].append(it)
    left = {it["dev"]: it for it in of["command"] if it["verb"] == "travel" and it["exit"] == 0}
    read_only = spans(of["role"], lambda it: (it["dev"],), lambda it: it["on"])
    added, removed, carried = {}, collections.defaultdict(list), set()
    for it in of["user"]:
        forgot = next(
            (r["t"] for r in of["restored"] if r["dev"] == it["dev"] and r["what"] != "oldhome" and r["taken"] < it["t"] < r["t"]), math.inf
        )
        said = (s for s in safe[it["dev"]] if it["t"] < s["began"] and s["t"] < forgot and it["path"] not in str(s["lines"][0]["skipped"]))
        it["saved"] = min((s["t"] for s in said), default=left[it["dev"]]["t"] if it["dev"] in left and forgot == math.inf else None)
        if it["dev"] in browsers:
            it["saved"] = it["acked"] or called_safe(of, it)
        if overlaps(read_only[it["dev"]], it["t"], it["saved"] or it["t"]):
            it["saved"] = None  # a read-only device's changes wait, and its deletions come back
        it["excused"] = it["saved"] is None and (forgot < math.inf or it["dev"] in revoked or it["dev"] in browsers)
        for token in it["added"]:
            carried.add(token) if token in added else added.setdefault(token, it)
        for token in it["removed"]:
            removed[token].append(it)
        carried.update(it.get("moved", []))
    again = {token for it in of["restoring"] for token in it["tokens"]}  # `restore` takes these away and brings them back
    carried |= again
    undone = [it for it in of["command"] if it["verb"] == "deletions" and "--undo" in it["args"]]
    sighted = collections.defaultdict(dict)
    for it in of["file"]:
        for token in it["tokens"] or []:
            sighted[token].setdefault(it["dev"], it["t"])

    def ancestors(token):
        while token in added and added[token]["removed"]:
            yield (token := added[token]["removed"][0])
            if token in carried:
                return

    finals = of["final"]
    last = finals[-1]["tree"]
    kept = {token: path for path, it in last.items() for token in it[1]}
    return SimpleNamespace(
        record=record,
        of=of,
        options=options,
        end=end,
        calm=calm,
        claims=claims,
        revoked=revoked,
        carded=carded,
        joined=joined,
        keepers=keepers,
        browsers=browsers,
        unread=unread,
        no_keeper=no_keeper,
        answers=answers,
        away=away,
        paused=paused,
        cut_off=cut_off,
        down=down,
        evicted=evicted,
        stopped=stopped,
        out=out,
        any_out=any_out,
        most_out=most_out,
        dirty=dirty,
        rekeying=rekeying,
        read_only=read_only,
        added=added,
        removed=removed,
        carried=carried,
        again=again,
        undone=undone,
        sighted=sighted,
        ancestors=ancestors,
        finals=finals,
        last=last,
        kept=kept,
    )
