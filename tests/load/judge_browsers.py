"""What a browser says is true. The other rules treat its list as a folder."""

import re

from common import SAFE

ORDERLY = r"^$|^the computer has slept|^it has dropped its keys|^another tab|^no storage"


def apply(facts, judge):
    of, revoked, claims = facts.of, facts.revoked, facts.claims
    seen = {token: devs.keys() - facts.browsers for token, devs in facts.sighted.items()}
    for it in (it for it in of["user"] if it["dev"] in facts.browsers and it["saved"]):
        for token in it["added"]:
            rule = "a browser's `Saved` lasts" if it["acked"] else "a browser says Safe only once what it lists is saved"
            judge(rule, token in facts.kept or token in facts.removed, f"{token}: {it}")
    for it in of["refused"]:
        if it["added"]:
            judge("what a browser did not save reaches nobody", not any(seen.get(token) for token in it["added"]), str(it))
    versions = {}
    for it in of["read"]:
        first = versions.setdefault(it["version"], it)
        judge(
            "a download has the bytes that were listed",
            it["got"] == it["size"] and "?" not in it["tokens"] and it["tokens"] == first["tokens"],
            str(it),
        )
        judge("no download begins after `cut off`", it["began"] < claims.get((it["dev"], "cut-off"), facts.end), str(it))
    for it in of["browser-final"]:
        differ = sorted(path for path in facts.last.keys() | it["tree"].keys() if facts.last.get(path) != it["tree"].get(path))
        judge("a browser ends with the folders' files", not differ, f"{it['dev']} differs at {differ[:4]}")
        last = [s for s in of["browser-status"] if s["dev"] == it["dev"] and s["t"] <= it["t"]][-1:]
        judge("a browser ends safe", last and last[0]["state"] in SAFE and last[0]["t"] > facts.calm, f"{it['dev']}: {last}")
    for it in of["browser-status"]:
        judge("no browser stops without cause", it["state"] not in ("stopped", "revoked") or it["dev"] in revoked, str(it))
    for it in of["profile-tried"]:
        if it["started"] and not any(a < it["t"] and it["began"] - 2 < b for a, b in facts.dirty):
            judge("a copied profile shows nothing after `cut off`", not it["got"], str(it))
    for it in of["worker"]:
        judge("a worker ends only for a reason that is documented", re.search(ORDERLY, it["why"]) or it["dev"] in revoked, str(it))
    if facts.options.get("browsers"):
        judge("a browser gets in", len(facts.browsers) >= facts.options["browsers"], str(of["not-joined"]))
