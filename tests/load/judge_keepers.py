"""Keepers lend, and take back what a revoked device had borrowed."""

import math

from facts import first_stretch, overlaps


def apply(facts, judge):
    of, claims, revoked, away = facts.of, facts.claims, facts.revoked, facts.away
    if not facts.options["keepers"]:
        return
    keepers_away = [span for dev in facts.keepers for span in away[dev] if span[0] < revoked.get(dev, math.inf)]
    asked = {it["victim"]: it["t"] for it in of["revoke"]}
    for (victim, state), t in claims.items():
        if state != "done" or victim not in asked:
            continue
        for keeper in facts.keepers - {victim}:
            if facts.joined[keeper] < asked[victim] and t < revoked.get(keeper, math.inf):
                missed = any(a < asked[victim] and t < b for a, b in away[keeper])
                judge("`done` waits for every keeper", not missed, f"{victim} at {t}, with {keeper} away")
        served = [it for it in facts.record["requests"] if it[2] in (victim, f"thief-{victim}") and it[6] == 200 and it[7] > 60_000]
        had = {it[5] for it in served if it[0] < t}
        new = [it for it in served if it[4] == "GET" and it[5] not in had and not overlaps(facts.dirty, it[0] - 2, it[1])]
        judge("after `done`, stores serve a thief only what it had", not new, f"{victim} after {t}: {new[:2]}")
        if (due := first_stretch(t, facts.any_out + keepers_away + [it for it in facts.rekeying if it[1] > t], 60)) < facts.end:
            judge(
                "`moved` comes",
                claims.get((victim, "moved"), math.inf) <= due,
                f"{victim}: done at {t}, moved at {claims.get((victim, 'moved'))}",
            )
    listings = {it["dev"]: it for it in of["command"] if it["verb"] == "ls" and it["dev"] in facts.keepers and it["t"] > facts.calm}
    for dev, it in listings.items():
        listed = {line["path"]: line["size"] for line in it["lines"] if not line["path"].endswith("/") and line["size"]}
        odd = set(listed.items()) ^ {(path, file[2]) for path, file in facts.last.items()}
        judge("a keeper lists what the folders hold", not odd, f"{dev}: {sorted(odd)[:4]}")
    judge("(the vault held files)", any(it["lines"][0]["vaulted_bytes"] > 1e6 for it in facts.answers), "never")
    for dev in facts.keepers:
        judge("a keeper holds no files", not any(it["dev"] == dev for it in of["file"]), dev)
