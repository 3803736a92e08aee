"""A link shows what was shared, until it is ended."""

import collections

from facts import first_stretch, overlaps


def apply(facts, judge):
    of, options, end, claims, revoked = facts.of, facts.options, facts.end, facts.claims, facts.revoked
    joined, away, any_out, dirty = facts.joined, facts.away, facts.any_out, facts.dirty
    shares, admins = collections.defaultdict(list), {it["dev"] for it in of["joined"] if it["admin"]}
    for it in of["shared"]:
        shares[it["path"]].append(it)
    made = {it["link"]: it for it in reversed(of["shared"]) if it["link"]}
    promoted = [it for it in of["command"] if it["verb"] == "role" and "admin" in it["args"]]
    admins |= {it["args"][1] for it in promoted}
    for it in of["open"]:
        first = made[it["link"]]
        path, where = (
            first["path"],
            f"{first['path']} {first['flags']} of {first['dev']}, opened at {it['began']}: {it['exit']} {it['tokens']} {it['text'][:90]}",
        )
        ends = [u for u in of["unshared"] if u["path"] == path]
        keepers = [dev for dev in revoked if dev == first["dev"] or dev in admins]
        clean = not overlaps(dirty, it["began"] - options["stale"], it["t"])
        if any(u["exit"] == 0 and u["t"] < it["began"] for u in ends) and clean:
            judge("nothing opens after `unshare` is done", it["exit"] != 0 and not it["tokens"], where)
        if (
            any(
                first["t"] < revoked[dev] and joined.get(dev, end) < first["t"] and claims.get((dev, "done"), end) < it["began"]
                for dev in keepers
            )
            and clean
        ):
            judge("a link ends before its keeper's `done`", it["exit"] != 0, where)
        writes = [u for u in of["user"] if u["path"] == path]
        if it["exit"] == 0 and "--follow" in first["flags"]:
            floor = max(
                [
                    u["t"]
                    for u in writes
                    if u["saved"]
                    and first_stretch(u["saved"], away[first["dev"]] + any_out + dirty) < min(it["began"], revoked.get(first["dev"], end))
                ],
                default=0,
            )
            judge(
                "a link that follows shows a save within 30 s",
                any(u["added"] == it["tokens"] and (u["t"] >= floor or not clean) for u in writes),
                where,
            )
        elif it["exit"] == 0:
            floor = max(
                [
                    u["t"]
                    for u in shares[path]
                    if u["link"] == it["link"] and u["t"] + options["stale"] < it["began"] and not overlaps(dirty, u["t"], it["t"])
                ],
                default=0,
            )
            judge(
                "a link shows the version last shared",
                any([u["token"]] == it["tokens"] and u["t"] >= floor and u["began"] < it["t"] for u in shares[path]),
                where,
            )
        if not (
            any(u["began"] < it["t"] for u in ends)
            or any(revoked[dev] < it["t"] and claims.get((dev, "done"), end) > first["began"] for dev in keepers)
            or any(u["began"] < it["t"] for u in promoted)
            or overlaps(any_out + dirty, it["began"] - 5, it["t"])
            or any(first["began"] < u["t"] < it["t"] for u in of["swap"])
        ):
            judge("a link opens until it is ended", it["exit"] == 0, where)
