"""A sound record passes, and each way of doctoring it fails the check that is meant to notice."""

import copy

import pytest

import parade
from checker import violations
from history import History
from promises import CHECKS
from record import Record

SIDE, AGENTS, RUN = 10, 1000, "first"


def state(event, step, since=None, **more):
    facts = {"event": event, "step": step, "agents": AGENTS, "digest": f"{step:032x}", **more}
    if since is not None:
        rows = [parade.row(SIDE, row) for row in range(since + 1, step + 1)]
        facts["ledger"] = [ledger for ledger, _ in rows]
        facts["observables"] = {name: [observed[name] for _, observed in rows] for name in rows[0][1]}
    return facts


def saved(step):
    return state("saved", step, step - 2, copies=2, machines=2)


def verified(step):
    return state("verified", step, intact=True, copies=2, machines=2, problems=[])


def sound_story():
    """Calls are [client, argv, events, exit code], and perhaps stderr. The rest are entries."""
    submitted = {"event": "submitted", "run": 7}
    done = state("done", 6, updates=6 * AGENTS)
    listed = {"definition": {"name": RUN}, "saved_step": "6", "agents": AGENTS, "digest": done["digest"]}
    recovery = {"event": "recovery", "from_step": 2, "reason": "a node is silent"}
    progress = {"event": "progress", "step": 3}
    fingerprint = parade.fingerprint(parade.state(SIDE, 6))
    run = {"name": RUN, "model": "parade", "settings": {"side": SIDE}, "steps": 6, "save_every": 2, "keep": 2}
    story = {
        "run": run,
        "reference": ["reference", ["reference"], [state("state", n, n - 1) for n in range(1, 7)], 0],
        "submit": ["operator", ["submit"], [submitted], 0],
        "fault": {"victims": 1},
        "watch": ["auditor", ["watch", "--json"], [saved(2), progress, recovery, saved(4)], None],
        "retold": ["archivist", ["watch"], [saved(2), dict(recovery)], None],
        "observables": {"run": RUN, "rows": [11, 12]},
        "observables again": {"kind": "observables", "run": RUN, "rows": [11, 12, 13]},
        "whole": {},
        "repeat": ["repeater", ["submit"], [submitted], 0],
        "rewatch": ["steady watcher", ["watch", "--from", "5"], [saved(6), done], 0],
        "status": ["onlooker", ["status"], [{"runs": [listed]}], 0],
        "intrusion": ["stranger", ["status"], [], 1],
        "verify": ["auditor", ["verify"], [verified(2), verified(6)], 0],
        "export": {"run": RUN, "step": 6, "agents": AGENTS, "ids": AGENTS, "fingerprint": fingerprint},
        "disks": {"run": RUN, "saves": [{"step": 6, "agents": AGENTS, "ids": AGENTS}]},
        "knock": {"door": "node", "key": "right", "admitted": True},
        "end": {},
    }
    return {name: copy.deepcopy(part) for name, part in story.items()}


def broken_checks(story):
    entries = []
    for name, part in story.items():
        if isinstance(part, dict):
            entries.append({"kind": name, **part})
            continue
        client, argv, events, code, *said = part
        run = "parade" if client == "reference" else RUN
        entries.append({"kind": "call", "id": name, "client": client, "run": run, "argv": argv})
        entries += [{"kind": "line", "id": name, "event": event} for event in events]
        stderr = said[0] if said else "why" if code else ""
        entries.append({"kind": "exit", "id": name, "code": code, "stderr": stderr})
    return set(violations(History(Record({"t": time, **entry} for time, entry in enumerate(entries)))))


REMOVE = object()
EVENTS, CODE = 2, 3
NO_LOG_SEGMENT = "no sound copy is left of vault/7/4-1-c0ffee.blob"
STALE = {"definition": {"name": RUN}, "saved_step": "4", "agents": AGENTS, "digest": saved(4)["digest"]}

# The check that must fail, where in the story to write, and what.
DOCTORINGS = [
    ("same_bits", ("watch", EVENTS, 3, "digest"), "0" * 32),
    ("same_bits", ("verify", EVENTS, 0, "digest"), "0" * 32),
    ("same_bits", ("status", EVENTS, 0, "runs", 0, "agents"), AGENTS + 1),
    ("same_bits", ("reference",), REMOVE),
    ("same_ledger_and_observables", ("watch", EVENTS, 0, "observables", "salutes", 1), 899),
    ("known_answer", ("watch", EVENTS, 0, "observables", "in_step", 0), 5999),
    ("known_answer", ("export", "fingerprint"), parade.fingerprint(parade.state(SIDE, 5))),
    ("agents_are_conserved", ("watch", EVENTS, 3, "ledger", 0, "deaths"), 101),
    ("exports_are_whole", ("export", "ids"), AGENTS - 1),
    ("two_machines", ("watch", EVENTS, 0, "machines"), 1),
    ("verify_notices_a_missing_copy", ("verify", EVENTS, 1, "copies"), 1),
    ("a_whole_cluster_can_read_its_saves", ("verify", EVENTS, 1, "intact"), False),
    ("announced_steps_are_on_two_disks", ("disks", "saves", 0, "step"), 4),
    ("announced_steps_are_on_two_disks", ("disks", "saves", 0, "agents"), AGENTS - 50),
    ("in_order_without_gap_or_repeat", ("watch", EVENTS), [saved(4), saved(2)]),
    ("in_order_without_gap_or_repeat", ("watch", EVENTS, 1), saved(2)),
    ("in_order_without_gap_or_repeat", ("rewatch", 1, 2), "3"),
    ("in_order_without_gap_or_repeat", ("rewatch", 1, 2), "7"),
    ("in_order_without_gap_or_repeat", ("watch", EVENTS, 3), state("saved", 4, 3, copies=2, machines=2)),
    ("history_is_told_as_before", ("retold", EVENTS, 0, "copies"), 3),
    ("history_is_told_as_before", ("retold", EVENTS, 1), saved(4)),
    ("history_is_told_as_before", ("retold", EVENTS, 1, "reason"), "another"),
    ("history_is_told_as_before", ("observables", "rows", 1), 21),
    ("lost_history_is_waited_for", ("archive",), ["archivist", ["archive"], [], 1, NO_LOG_SEGMENT]),
    ("every_due_step_is_announced", ("watch", EVENTS, 3), REMOVE),
    ("progress_carries_no_results", ("watch", EVENTS, 1, "agents"), AGENTS),
    ("no_answer_is_stale", ("status", EVENTS, 0, "runs", 0), STALE),
    ("rollbacks_stop_at_the_last_saved_step", ("watch", EVENTS, 2, "from_step"), 0),
    ("a_submitted_run_exists_once", ("repeat", EVENTS, 0, "run"), 8),
    ("a_submitted_run_exists_once", ("status", EVENTS, 0, "runs"), []),
    ("kept_steps_stay", ("verify", EVENTS, 0), REMOVE),
    ("strangers_get_nothing", ("intrusion", CODE), 0),
    ("strangers_get_nothing", ("knock", "key"), "wrong"),
    ("strangers_get_nothing", ("knock", "admitted"), False),
    ("only_the_operator_stops_a_run", ("watch", EVENTS, 1), state("stopped", 2)),
    ("commands_keep_their_interface", ("verify", CODE), -11),
    ("commands_keep_their_interface", ("watch", CODE), 0),
    ("commands_keep_their_interface", ("watch", EVENTS, 1), {"text": "hello"}),
    ("commands_keep_their_interface", ("rewatch", EVENTS, 1, "updates"), 7 * AGENTS),
    ("no_node_ends_by_itself", ("crash",), {"machine": "m1", "code": -6}),
    ("every_run_finishes", ("stall",), {"waited_for": "a saved step"}),
    ("every_run_finishes", ("rewatch",), REMOVE),
    ("every_run_finishes", ("end",), REMOVE),
]


def test_a_sound_record_passes():
    assert broken_checks(sound_story()) == set()


@pytest.mark.parametrize(("check", "path", "value"), DOCTORINGS)
def test_a_doctored_record_fails(check, path, value):
    part = story = sound_story()
    for key in path[:-1]:
        part = part[key]
    if value is REMOVE:
        del part[path[-1]]
    else:
        part[path[-1]] = value
    assert check in broken_checks(story)


def test_every_check_is_shown_to_fail():
    assert {check for check, _, _ in DOCTORINGS} == {check.__name__ for check in CHECKS}
