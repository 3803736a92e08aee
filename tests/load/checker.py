"""Judges a record. It reads nothing else."""

import collections
import re

import judge_browsers
import judge_commands
import judge_contents
import judge_delivery
import judge_keepers
import judge_links
import judge_revocations
from facts import gather


def check(record):
    """Returns, for each rule, how often it was applied and its breaches."""
    counts, breaches, facts = collections.Counter(), collections.defaultdict(list), gather(record)

    def judge(rule, holds, what):
        counts[rule] += 1
        holds or breaches[rule].append(what)

    for rules in (judge_contents, judge_delivery, judge_revocations, judge_links, judge_commands, judge_keepers, judge_browsers):
        rules.apply(facts, judge)
    return counts, breaches


def report(records, options):
    counts, runs, broken = collections.Counter(), collections.Counter(), collections.Counter()
    for name, record in records:
        judged, breaches = check(record)
        breaches = {rule: found for rule, found in breaches.items() if not re.search(options.ignore, rule)}
        counts.update(judged), runs.update(judged.keys()), broken.update(breaches.keys())
        kinds = collections.Counter(it["kind"] for it in record["events"])
        print(
            f"{name}: {kinds['joined']} devices, {kinds['user']} changes, {kinds['revoke']} revocations, {record['request_count']} requests, {kinds['lag']} lags, "
            f"a load of {record.get('load')}, {record.get('browser_delay_ms')} ms from preflight to request"
        )
        for rule, found in breaches.items():
            print(f"  BROKEN {rule}: {len(found)} of {judged[rule]}", *(f"\n      {it[:420]}" for it in found[:3]))
    for rule in [] if options.brief else sorted(counts):
        print(f"{rule:78} {counts[rule]:8} checks in {runs[rule]:3} runs, broken in {broken[rule]}")
    return len(broken)
