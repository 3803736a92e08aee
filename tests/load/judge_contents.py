"""Nothing is lost, nothing comes back, and all folders end the same."""

import math

from facts import brief


def apply(facts, judge):
    of, options, calm, added, removed = facts.of, facts.options, facts.calm, facts.added, facts.removed
    carried, again, undone, sighted, ancestors = facts.carried, facts.again, facts.undone, facts.sighted, facts.ancestors
    finals, last, kept = facts.finals, facts.last, facts.kept
    for token, it in added.items():
        shared = [dev for dev in sighted[token] if dev != it["dev"]]
        if token not in removed and token not in again and (not it["excused"] or shared):
            judge("no write is lost", token in kept, f"{token}: {brief(it)}")
    for it in of["brought"]:
        carried.update(it["tokens"] if not options["history"].endswith("d") else [])
    unsure = {
        t for it in of["backup"] + of["brought"] for t in it["tokens"] if t in added and not (added[t]["saved"] or math.inf) < it["t"]
    }
    for token, changes in removed.items():
        if token[0] == "b" and token not in unsure and (it := next((it for it in changes if it["saved"]), None)):
            if any(u["dev"] == c["dev"] and u["t"] > c["t"] for u in undone for c in changes):
                continue  # after a restore, `deletions --undo` brings back the last ten minutes' deletions
            if token in carried or kept.get(token, it["path"]).split(".")[0] != it["path"].split(".")[0] and carried & {*ancestors(token)}:
                continue  # a rename that crosses a deletion keeps the file
            judge("what a user removed stays removed", token not in kept, f"{token} is at {kept.get(token)} after {brief(it)}")

    # Folders hold only what users wrote, and never go back.
    holds, resets = {}, [(it["dev"], it["t"]) for it in of["restored"]]
    for it in of["file"]:
        before, holds[it["dev"], it["path"]] = holds.get((it["dev"], it["path"])), it["tokens"]
        if it["tokens"]:
            foreign = "?" in it["tokens"] or len(set(it["tokens"])) < len(it["tokens"])
            judge("only users' bytes", not foreign, f"{it['dev']} {it['path']} at {it['t']}")
        if (
            before
            and it["tokens"]
            and before[0][0] == "b"
            and it["t"] < finals[-1]["t"]
            and not any(d == it["dev"] and 0 <= it["t"] - t < 2 for d, t in resets)
        ):
            back = it["tokens"][0] in ancestors(before[0]) and it["tokens"][0] not in carried | unsure and before[0] not in unsure
            judge("no folder goes back", not back, f"{it['dev']} {it['path']} at {it['t']}: {before[0]} -> {it['tokens'][0]}")

    # All end the same.
    listings = {it["dev"]: it["lines"] for it in of["command"] if it["verb"] == "ls" and it["exit"] == 0 and it["t"] > calm}
    for it in finals:
        differ = sorted(path for path in last.keys() | it["tree"].keys() if last.get(path) != it["tree"].get(path))
        judge("all folders end equal", not differ, f"{it['dev']} differs from {finals[-1]['dev']} at {differ[:4]}")
        listed = {line["path"]: line["size"] for line in listings.get(it["dev"], []) if not line["path"].endswith("/") and line["size"]}
        odd = set(listed.items()) ^ {(path, file[2]) for path, file in it["tree"].items()}
        judge("`ls` matches the folder", not odd, f"{it['dev']}: {sorted(odd)[:4]}")
        judge("the oldest small files are whole", not it["aged"], f"{it['dev']}: {len(it['aged'])} differ, as {it['aged'][:3]}") if options[
            "aged"
        ] else None
    judge("the kit restores the space", any(it["when"] == "kit" for it in finals), "the last `recover` failed")
    judge("a newcomer gets in", finals[-1]["when"] == "newcomer", "the last join failed")
