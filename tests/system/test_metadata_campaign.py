"""Seeded episodes in which every running node loses its metadata, or gets an older one, under random load.

Some lose their whole disks too, and the nodes that know best may return late, after further losses. The seed
decides the draws, but not the timing. HALO_SEEDS=100-199 runs other seeds. The attacks and the campaign:

    HALO_LONG=1 build/venv/bin/python -m pytest -n 8 -rP tests/system/test_metadata_{attacks,campaign}.py
"""

import os
import random
import time

import pytest

from metadata_attack import MetadataAttack
from networks import needs_root
from random_load import RandomLoad

pytestmark = [needs_root, pytest.mark.long, pytest.mark.timeout(2400)]

FIRST_SEED, LAST_SEED = map(int, os.environ.get("HALO_SEEDS", "1-16").split("-"))
EPISODES = 3
MOST_NODES = 8
WORK_S = (1, 6)


class Campaign:
    def __init__(self, attack, seed):
        self.attack, self.cluster, self.clients = attack, attack.cluster, attack.clients
        self.draw = random.Random(seed)
        self.snapshots = []
        self.away = []  # groups of nodes, each of which returns together
        self.cut_off = []  # those of the groups that run behind a partition
        self.declared_gone = set()
        self.retired = []

    def present(self):
        return self.cluster.without(*self.retired, *(node for group in self.away for node in group))

    def some(self, nodes, least, most):
        return self.draw.sample(nodes, self.draw.randint(least, max(least, most)))

    def let_work(self):
        time.sleep(self.draw.uniform(*WORK_S))

    def episode(self):
        for _ in range(self.draw.choice([1, 2, 2, 3])):
            self.let_work()
            self.snapshots.append(self.attack.snapshot(self.present()))
            self.draw.choice([self.drain, self.drain, self.trouble, self.recover_needlessly])()
            if len(self.present()) < self.draw.choice([3, 5, 6]):
                self.grow()
            self.let_work()
            self.lose_the_metadata()
        self.let_work()
        self.bring_all_back()
        self.gather_everyone()

    def grow(self):
        newcomers = self.attack.add_nodes(min(2, MOST_NODES - len(self.cluster.nodes)))
        for group in self.cut_off:  # The partition holds for the newcomers too.
            self.cluster.partition(group)
        self.attack.start(newcomers)
        self.let_work()

    def drain(self):
        """Mostly the oldest, so that the cluster file's keepers go. It may come back, with an empty disk."""
        node = self.draw.choice([self.present()[0], self.draw.choice(self.present())])
        drained = self.clients.call("drain", node.name, at=node, timeout_s=40).code == 0
        self.attack.kill([node])
        if drained:
            self.attack.put_back_disk(node)
            self.attack.give_files(node)
        if drained and len(self.cluster.nodes) < MOST_NODES and self.draw.random() < 0.6:
            self.retired.append(node)
        else:
            self.attack.start([node])

    def trouble(self):
        nodes = [self.draw.choice(self.present())]
        self.draw.choice([self.attack.kill, self.attack.pause])(nodes)
        self.let_work()
        self.attack.start(nodes)

    def recover_needlessly(self):
        """The cluster works, and the operator declares living machines gone."""
        present = self.present()
        self.attack.note("needless recover", present[:1])
        self.attack.recover(self.some(present, 0, len(present)), self.draw.choice(present), timeout_s=15)

    def lose_the_metadata(self):
        present = self.present()
        members = self.attack.members(at=self.draw.choice(present))
        late = self.some(present, 0, min(3, len(present) - 2))
        early = [node for node in present if node not in late]
        self.attack.pause(present)
        self.attack.kill(early)
        self.send_away(late)

        # Some member keeps its disk, and with it the metadata files of all that has been confirmed.
        spared = self.draw.choice(late or early)
        may_lose_disks = members >= {node.name for node in present} and self.draw.random() < 0.75
        losers = [
            node for node in early if may_lose_disks and node is not spared and self.draw.random() < 0.9
        ]
        with self.attack.confirmed.excusing_destroyed_files():
            blank = self.roll_back(early, losers)
        self.attack.start(early)
        self.get_going(early, blank)

    def send_away(self, nodes):
        if not nodes:
            return
        self.away.append(nodes)
        way = self.draw.choice(["killed", "killed", "paused", "cut off"])
        self.attack.note(f"late, {way}", nodes)
        if way == "killed":
            self.attack.kill(nodes)
        elif way == "cut off":
            self.cut_off.append(nodes)
            self.cluster.partition(nodes)
            self.attack.start(nodes)

    def roll_back(self, nodes, losers):
        """The `losers` lose their whole disks. Returns the nodes that now have no metadata."""
        kind = self.draw.choice(["same", "same", "same", "mixed", "none"])
        common = self.draw.choice(self.snapshots)
        blank = []
        for node in nodes:
            choices = {"same": [common], "mixed": [*self.snapshots, {}], "none": [{}]}[kind]
            snapshot = self.draw.choice(choices).get(node)
            (self.attack.put_back_disk if node in losers else self.attack.put_back_metadata)(node, snapshot)
            if snapshot is None:
                blank.append(node)
                self.attack.give_files(node)
        return blank

    def get_going(self, nodes, blank):
        """The operator does what docs/faults.md says, at any of the nodes."""
        at = self.draw.choice(nodes)
        if self.attack.members(at, timeout_s=self.draw.choice([1, 15])):
            return
        gone = self.cluster.without(*nodes) + (blank if blank != nodes else [])
        self.declared_gone.update(self.cluster.without(*nodes, *self.retired))
        assert self.attack.recover(gone, at, timeout_s=150), "`recover` does not get the cluster going"

    def bring_all_back(self):
        """A machine that was declared gone loses its metadata before it returns, unless the operator forgets.

        Those that are cut off all return when the network heals, so theirs must be deleted by then.
        """
        self.draw.shuffle(self.away)
        returns = []
        for group in reversed(self.away):
            remembers = self.draw.random() < 0.5
            due = [node for node in group if remembers and node in self.declared_gone]
            returns.append((group, due, self.draw.uniform(*WORK_S)))
            if group in self.cut_off:
                self.delete_metadata(due)
        self.cluster.network.heal()
        for group, due, work_s in returns:
            if group not in self.cut_off:
                self.delete_metadata(due)
            self.attack.start([node for node in group if not node.running() or node in self.attack.paused])
            time.sleep(work_s)
        self.away, self.cut_off = [], []

    def delete_metadata(self, nodes):
        self.attack.kill(nodes)
        for node in nodes:
            self.attack.put_back_metadata(node)
        self.declared_gone -= set(nodes)

    def gather_everyone(self):
        """If there are two clusters, the operator ends one, so that the other promises can be checked."""
        if not self.attack.gather(self.present()):
            members = self.attack.members()
            outside = [node for node in self.present() if node.name not in members]
            self.attack.note("never joined", outside)
            self.clients.violate(f"{[node.name for node in outside]} do not join {sorted(members)}")
            self.delete_metadata(outside)
            self.attack.start(outside)
            self.attack.recover(outside + self.retired, timeout_s=150)
            assert self.attack.gather(self.present()), "the nodes do not form one cluster"
        self.declared_gone.clear()


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_confirmed_data_outlives_random_losses_of_the_metadata(make_cluster, seed):
    attack = MetadataAttack(make_cluster(2 + seed % 4))
    attack.start(attack.cluster.nodes)
    assert attack.clients.submit(20, timeout_s=120).confirmed
    campaign, load = Campaign(attack, seed), RandomLoad(attack, seed)
    for _ in range(EPISODES):
        with load:
            campaign.episode()
        attack.confirmed.check()
    attack.finish()
