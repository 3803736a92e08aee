"""News is on time, and pending work finishes."""

import bisect
import collections
import math
import re

from facts import brief, first_stretch, overlaps


def stem(event):
    return event["path"].rpartition("/")[2].partition(".")[0]


def apply(facts, judge):
    of, end, claims, revoked, carded = facts.of, facts.end, facts.claims, facts.revoked, facts.carded
    joined, answers, away, paused, cut_off = facts.joined, facts.answers, facts.away, facts.paused, facts.cut_off
    down, evicted, stopped, any_out, most_out = facts.down, facts.evicted, facts.stopped, facts.any_out, facts.most_out
    rekeying, added, removed, again, sighted = facts.rekeying, facts.added, facts.removed, facts.again, facts.sighted
    finals, kept = facts.finals, facts.kept
    waits = [(it["dev"], it["t"], w["path"]) for it in answers for w in it["lines"][0]["waiting"]]
    for token, it in added.items():
        known = min([it["saved"] or math.inf, *(t for dev, t in sighted[token].items() if dev != it["dev"])])
        for dev in (
            joined.keys() - facts.keepers
            if known < math.inf and it["size"] <= 1e6 and token in kept | removed and token not in again
            else []
        ):
            vaulted = it["began"] + facts.options.get("after", 0)
            unlent = [(max(a, vaulted), b) for a, b in facts.no_keeper if b > vaulted and dev not in facts.browsers]
            due = first_stretch(max(known, joined[dev]), away[dev] + most_out + unlent)
            if due < min(finals[0]["t"], revoked.get(dev, end), *(r["t"] for r in removed.get(token, []))):
                listed = any(d == dev and known < t < due and re.sub(r"\.conflict-\w+", "", path) == it["path"] for d, t, path in waits)
                listed |= any(u["dev"] == dev and it["began"] < u["t"] <= due and stem(u) == stem(it) for u in facts.unread)
                judge(
                    "in every browser's list within 30 s" if dev in facts.browsers else "in every folder within 30 s",
                    sighted[token].get(dev, end) <= due or listed,
                    f"{token} reached {dev} at {sighted[token].get(dev)}, due at {due:.1f}: {brief(it)}",
                )

    saves = sorted((it["saved"], token) for token, it in added.items() if it["saved"] and token in kept | removed and token not in again)
    for it in answers:
        if (
            it["verb"] == "sync"
            and it["exit"] == 0
            and it["t"] < finals[0]["t"]
            and it["t"] + 3 < revoked.get(it["dev"], end)
            and not overlaps(evicted[it["dev"]], it["began"], it["t"])
        ):
            due = [token for t, token in saves if t < it["began"] and all(r["began"] > it["t"] + 3 for r in removed.get(token, []))]
            lacking = [token for token in due if sighted[token].get(it["dev"], end) > it["t"] + 3]
            judge("a finished `sync` has fetched all that was saved", not lacking, f"{it['dev']} at {it['t']} lacks {lacking[:3]}")
    for it in answers:
        line = it["lines"][0]
        if (
            any(a + 32 < it["began"] and it["t"] < b for a, b in cut_off[it["dev"]] + most_out)
            and it["dev"] not in revoked
            and not overlaps(down[it["dev"]] + paused[it["dev"]], it["began"] - 32, it["t"])
        ):
            told = line["trouble"] or line["warnings"] or any(store["trouble"] for store in line["stores"])
            judge(
                "`status` tells of an outage",
                told or not line["queued"] and it["dev"] not in cut_off,
                f"{it['dev']} at {it['t']}: {line['state']}",
            )
    since = {}
    for it in answers:
        merging = {w["path"] for w in it["lines"][0]["waiting"] if w["cause"] == "merge"}
        since[it["dev"]] = {path: since.get(it["dev"], {}).get(path, it["t"]) for path in merging}
        for path, t in since[it["dev"]].items():
            judge(
                "a merge waits at most 20 s",
                it["began"] - t < 25 or overlaps(away[it["dev"]], t, it["t"]),
                f"{it['dev']} {path} from {t} to {it['t']}",
            )

    # Pending work finishes.
    changes = collections.defaultdict(list)
    for it in of["user"]:
        changes[it["dev"]].append(it["t"])
    admins_away = [span for it in of["joined"] if it["admin"] for span in away[it["dev"]] if span[1] < math.inf]
    for it in answers:
        a, line, own = it["began"] - 32, it["lines"][0], changes[it["dev"]]
        quiet = (
            bisect.bisect(own, a) == bisect.bisect(own, it["t"])
            and max(joined.get(it["dev"], end), of["load"][0]["t"]) < a
            and it["dev"] not in revoked
        )
        if quiet and not overlaps(away[it["dev"]] + any_out + (admins_away if overlaps(rekeying, a, it["t"]) else []), a, it["t"]):
            judge(
                "nothing stays queued",
                not line["queued"],
                f"{it['dev']} at {it['t']}: {line['state']} {line['queued_paths'][:3]} {line['trouble']}",
            )
        judge(
            "no device stops without cause",
            line["state"] not in ("stopped", "revoked") or it["dev"] in revoked or overlaps(stopped[it["dev"]], it["began"], it["t"]),
            f"{it['dev']} at {it['t']}: {line['state']} {line['trouble']}",
        )
    for dev, it in {it["dev"]: it for it in answers if it["dev"] in {f["dev"] for f in finals} and it["t"] < finals[-1]["t"]}.items():
        line = it["lines"][0]
        judge(
            "all end in step",
            not (line["queued"] or line["skipped"] or line["waiting"] or line["trouble"]),
            f"{dev}: {line['state']} {line['queued_paths'][:3]} {line['skipped'][:2]} {line['waiting'][:2]} {line['trouble']}",
        )
    for victim, t in ((it["victim"], it["t"]) for it in of["revoke"]):
        for state, rule, bad, length in (("cut-off", "`cut off` within 30 s", most_out, 34), ("done", "`done` comes", any_out, 45)):
            if (due := first_stretch(t, bad + admins_away, length + 60 * (state == "done" and victim in carded))) < end:
                judge(
                    rule, claims.get((victim, state), math.inf) <= due, f"{victim}: asked at {t}, {state} at {claims.get((victim, state))}"
                )
