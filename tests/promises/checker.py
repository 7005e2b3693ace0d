#!/usr/bin/env python3
"""Holds records against each promise. Exits with 1 if any was broken."""

import argparse
import sys
from collections import Counter

from history import History
from promises import CHECKS, deep_rollbacks
from record import Record, read_entries

SHOWN = 3  # violations of each promise


def violations(history):
    """For each check that fails, all that it found."""
    return {check.__name__: found for check in CHECKS if (found := list(check(history)))}


def tally(history):
    """How much the record holds, so that an idle one is not taken for a good one."""
    record = history.record
    counts = Counter(f"runs of {run['model']}" for run in record.runs.values())
    counts.update(
        f"{call.verb} {'succeeded' if call.code == 0 else 'failed or cut short'}" for call in record.calls
    )
    counts.update(f"fault: {fault['fault']}" for fault in record.entries["fault"])
    counts.update(f"aimed at: {fault['aim']}" for fault in record.entries["fault"])
    steady = [call for call in history.watches if call.client == "steady watcher"]
    return counts + Counter(
        {
            "faults": len(record.entries["fault"]),
            "faults that struck the coordinator": sum(
                fault["coordinator"] for fault in record.entries["fault"]
            ),
            "saved steps": sum(len(history.announced(run)) for run in record.runs),
            "digests compared": len(history.all_claims()),
            "recoveries": sum(len(call.events("recovery")) for call in steady),
            "recoveries from before the last saved step": len(list(deep_rollbacks(history))),
            "readings of the disks": len(record.entries["disks"]),
            "tries without the key": len(record.strangers)
            + sum(k["key"] != "right" for k in record.entries["knock"]),
        }
    )


def report(paths):
    """Prints what the records hold and what they break. Returns the number of violations."""
    counts, broken, complaints = Counter(), Counter(), []
    for path in paths:
        history = History(Record(read_entries(path)))
        counts += tally(history)
        for name, found in violations(history).items():
            broken[name] += len(found)
            complaints += [f"{path}: {name}: {violation[:600]}" for violation in found[:SHOWN]]
    for name, count in sorted(counts.items()):
        print(f"{count:8} {name}")
    print(*complaints, sep="\n")
    print(f"{len(CHECKS) - len(broken)} of {len(CHECKS)} checks hold; broken: {dict(broken) or 'none'}")
    return broken.total()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", metavar="record.jsonl")
    sys.exit(1 if report(parser.parse_args().records) else 0)
