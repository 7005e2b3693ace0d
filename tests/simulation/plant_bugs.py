#!/usr/bin/env python3
"""Shows that the simulation can fail: plants one bug at a time, and prints which checks caught it.

Run it from the repository's root, after scripts/build. It edits the sources, and puts them back.
"""

import argparse
import collections
import re
import subprocess
from pathlib import Path

# For each bug: the file, the text that is there, and what takes its place.
BUGS = {
    "announce after one copy": [
        (
            "checkpoint/save.cpp",
            "while (targets.size() < order_.redundancy.copies)",
            "while (targets.empty())",
        ),
        (
            "checkpoint/save.cpp",
            "part_.pieces, order_.holders, order_.redundancy,",
            "part_.pieces, order_.holders, order_.id.epoch ? Redundancy{1} : order_.redundancy,",
        ),
        ("cluster/coordinator/epoch.cpp", "count_copies(state.manifest.pieces, *holders_)", "{9, 9}"),
    ],
    "no fsync": [
        ("checkpoint/shelf.cpp", "disk_.sync(key.first, unless_failed(key, answer, confirm));", "confirm();")
    ],
    "announce before the keepers have it": [
        (
            "cluster/coordinator/registry.cpp",
            "{office_.term.generation(), revision_, change_->value}",
            "{office_.term.generation()}",
        ),
    ],
    "accept frames of an old epoch": [
        ("cluster/node/node.cpp", "epoch == participant_->epoch()", "epoch <= participant_->epoch()"),
        ("cluster/node/participant.cpp", "services_.network.disconnect(peer, Lane::halo);", "(void)peer;"),
        ("exchange/links.cpp", " || header.epoch != own_.epoch", ""),
        ("exchange/links.cpp", "header.part != received_[header.sender]++", "false"),
    ],
    "a deposed coordinator commits": [
        (
            "cluster/coordinator/registry.cpp",
            "{{coordinator_key, office_.term.revision()}, {record_key, revision_}}",
            "{}",
        ),
    ],
    "step on a missing halo": [
        (
            "exchange/stepper.cpp",
            "if (!arrivals_->complete(links_)) return;",
            "if (!arrivals_->complete(links_) && (step_ != 7 || waiting_for().size() > 1)) return;",
        ),
    ],
    "a stale delta base": [("exchange/ghost_receiver.cpp", "table.patched = {};", "")],
    "drop a parcel in a hand-over": [
        ("exchange/links.cpp", "if (!body.empty())", "if (!body.empty() && header.part != 9)"),
    ],
    "double a parcel in a hand-over": [
        (
            "exchange/links.cpp",
            "if (!body.empty())",
            "if (!body.empty() && header.part == 9) pending.pieces.push_back(frame); if (!body.empty())",
        ),
    ],
    "trust an old disk": [("keeper/record.cpp", "witnesses - majority + 2", "majority")],
    "trust a damaged piece": [("checkpoint/shelf.cpp", "checksum(bytes) != entry.checksum()", "false")],
    "delete a step that is kept": [
        (
            "cluster/coordinator/custodian.cpp",
            "*keep.add_saves() = wire::encode(save.id);",
            "if (&save == &files.saves.back()) *keep.add_saves() = wire::encode(save.id);",
        ),
    ],
}


def plant(edits):
    for name, text, replacement in edits:
        path = Path("src") / name
        pattern = r"\s*".join(map(re.escape, text.split()))
        planted, count = re.subn(pattern, replacement, path.read_text(), count=1)
        if count == 0:
            raise SystemExit(f"{path} no longer has `{text}`: bring this script up to date")
        path.write_text(planted)


def simulate(seeds, jobs):
    subprocess.run(
        ["cmake", "--build", "build", "-t", "halo_simulate", "-j", jobs], check=True, capture_output=True
    )
    command = ["build/bin/halo_simulate", "--seeds", seeds, "--jobs", jobs, "--cpu-limit", "30"]
    output = subprocess.run(command, check=False, capture_output=True, text=True).stdout
    violations = re.findall(r"^seed \d+: (.*)", output, re.MULTILINE)
    return collections.Counter(re.sub(r"\S*\d\S*", "#", violation)[:70] for violation in violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", default=list(BUGS))
    parser.add_argument("--seeds", default="1..300")
    parser.add_argument("--jobs", default="4")
    options = parser.parse_args()
    for bug in options.bugs:
        originals = {Path("src") / name: (Path("src") / name).read_text() for name, _, _ in BUGS[bug]}
        try:
            plant(BUGS[bug])
            caught = simulate(options.seeds, options.jobs)
        finally:
            for path, text in originals.items():
                path.write_text(text)
        print(f"{bug}: {caught.total()} schedules failed; {caught.most_common(3)}", flush=True)


if __name__ == "__main__":
    main()
