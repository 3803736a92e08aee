"""Revocations and cards hold."""

from facts import first_stretch, overlaps


def apply(facts, judge):
    record, of, options, end, claims = facts.record, facts.of, facts.options, facts.end, facts.claims
    revoked, joined, answers, away, paused = facts.revoked, facts.joined, facts.answers, facts.away, facts.paused
    out, most_out, dirty, added, sighted = facts.out, facts.most_out, facts.dirty, facts.added, facts.sighted
    for (victim, state), t in claims.items():
        judge("only the revoked are called so", victim in revoked or victim not in joined, victim)
        own = [it for it in record["requests"] if it[2] == victim]
        if state == "cut-off":
            had = {it[5] for it in own if it[0] < t}
            late = [it for it in own if it[0] > t + 0.2 and it[4] == "GET" and it[6] == 200 and it[5] not in had and it[7] > 1000]
            judge(
                "the client fetches nothing after `cut off`",
                not late or overlaps(paused[victim], t - 1, t),
                f"{victim} after {t}: {late[:2]}",
            )
        else:
            silent = [
                s
                for s, bad in out.items()
                for a, b in bad
                if a < revoked.get(victim, 0)
                and t < b
                and next(it["how"] for it in of["store"] if it["t"] == a and it["store"] == s) in ("refuse", "reset", "silent", "frozen")
            ]
            judge("`done` waits for every store", not silent, f"{victim} at {t}, with store {silent} out")
            stay = {it[5] for it in own if it[7] > 60_000} & set(of["inventory"][0]["names"])
            if state == "moved" or not options["keepers"]:
                judge("the blobs that it touched are gone", not stay, f"{victim}: {sorted(stay)[:3]}")
    for it in of["crack"]:
        if it["when"] != "before" and not overlaps(dirty, it["began"] - options["stale"], it["t"]):
            gains = {
                kind: n for kind, n in it["gains_by_kind"].items() if kind not in ("grant", "report")
            }  # as docs/reference/promises.md excuses
            rule = "a disk yields nothing after `cut off`" if it["when"] == "cut-off" else "live keys yield nothing after `done`"
            may_reread = options["keepers"] and it["when"] == "done" and it["victim"] not in facts.keepers
            judge(
                rule,
                not gains and (may_reread or not it["documents"] and not it.get("served_again")),
                f"{it['victim']} {it['when']} at {it['t']}: {gains} gains, {it['documents']} documents",
            )

    # Views of the roster never go back, and nothing saved after `cut off` reaches the victim's folder.
    views, stage = {}, {"active": 0, "pending": 1, "cut-off": 2, "done": 3, "revoked": 3}
    for it in sorted((it for it in of["command"] if it["verb"] == "devices" and it["exit"] == 0), key=lambda it: it["began"]):
        for line in (line for line in it["lines"] if "id" in line and "last_active" in line):
            t, old = views.get((it["dev"], line["id"]), (None, None))
            views[it["dev"], line["id"]] = it["t"], line
            if old and t < it["began"] and not any(r["dev"] == it["dev"] and t - 6 < r["t"] < it["t"] for r in of["restored"]):
                where = f"{it['dev']} about {line['device']} from {t} to {it['t']}"
                judge(
                    "a device's last activity never falls in a view",
                    (line["last_active"] or 0) >= (old["last_active"] or 0),
                    f"{where}: {old['last_active']} -> {line['last_active']}",
                )
                judge(
                    "a revocation's stage never falls in a view",
                    stage.get(line["state"], 1) >= stage.get(old["state"], 0)
                    or any(d["t"] < it["t"] for d in of["storedisk"])
                    or old["state"] == "revoked"
                    and any(a["admin"] and revoked.get(a["dev"], end) < it["t"] and a["dev"] != line["device"] for a in of["joined"]),
                    f"{where}: {old['state']} -> {line['state']}",
                )
    for (victim, state), t in claims.items():
        if state == "cut-off":
            leaked = [token for token, it in added.items() if it["began"] > t and it["dev"] != victim and victim in sighted[token]]
            judge("nothing written after `cut off` reaches the victim", not leaked, f"{victim} after {t}: {leaked[:3]}")
            own = [token for token, it in added.items() if it["began"] > t and it["dev"] == victim and set(sighted[token]) - {victim}]
            judge("nothing that the victim writes after `cut off` reaches others", not own, f"{victim} after {t}: {own[:3]}")
            lied = [it["t"] for it in of["user"] if it["dev"] == victim and it["began"] > t and it["added"] and it["saved"]]
            judge("the victim is not told SAFE about later writes", not lied, f"{victim} after {t}: {lied[:3]}")

    for it in of["left-at-done"]:
        if it["touched"] and not options["lender"]:
            rule = (
                "at `done`, touched blobs are gone, restored store or not"
                if overlaps(dirty, it["t"] - 5, it["t"])
                else "at `done`, touched blobs are gone"
            )
            judge(
                rule,
                not it["left"] or any(it["t"] - 8 < a < it["t"] for a, _ in dirty),
                f"{it['victim']} at {it['t']}: {len(it['left'])}, as {it['left'][:2]}",
            )
    for it in of["exposure"]:
        judge(
            "`exposure` names what the device held",
            set(it["held"]) <= set(it["named"]),
            f"{it['victim']}: {sorted(set(it['held']) - set(it['named']))}",
        )
    for it in answers:
        for line in it["lines"][0]["revocations"]:
            if line["state"] != "done":
                judge("an unfinished revocation says what it waits for", line["waiting_for"], f"{it['dev']} at {it['t']}: {line}")

    # Cards.
    for it in of["card-used"]:
        states = {line.get("state") for line in it["lines"]}
        judge(
            "`card use` exits 0 only when cut off, else 75",
            states == {"cut-off"} if it["exit"] == 0 else it["exit"] == 75 and "done" not in states,
            str(it),
        )
        judge("a pending card says why", all(line.get("why") for line in it["lines"] if line.get("state") == "pending"), str(it))
        for admin in of["joined"] if it["exit"] == 0 else []:
            due = first_stretch(it["t"], away[admin["dev"]] + most_out, 62)
            asked = next(
                (a for a in of["command"] if a["verb"] == "devices" and a["dev"] == admin["dev"] and a["exit"] == 0 and a["began"] > due),
                None,
            )
            if admin["admin"] and admin["t"] < it["t"] and asked and asked["t"] < revoked.get(admin["dev"], end):
                judge(
                    "a running admin heeds a card within a minute",
                    not any(line.get("device") == it["victim"] and line["state"] == "active" for line in asked["lines"]),
                    f"{it['victim']}, used at {it['t']}, is active for {admin['dev']} at {asked['t']}",
                )
