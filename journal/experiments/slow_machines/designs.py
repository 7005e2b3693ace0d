"""The balancers that are compared. Each hears every node's seconds for a share, and may advise a change."""

from dataclasses import dataclass, replace

import numpy as np
from geometry import Array, boxes_for, carried, first_tree, shares_of, shifted
from replay import LEAD_STEPS, REPORT_STEPS, Change, Price, Trace, change_of

MOST_SHARE = 1.3  # that memory allows a node of the new designs


class Speeds:
    """MachineSpeeds, with a choice of memory."""

    def __init__(self, nodes: int, memory_steps: float) -> None:
        self.memory_steps, self.mean, self.last = memory_steps, np.ones(nodes), np.ones(nodes)
        self.variance, self.own_noise = np.zeros(nodes), np.zeros(nodes)
        self.seconds = self.steps = self.noise = self.spread = self.reports = 0.0

    def note(self, cost: Array) -> None:
        pace, now = float(cost.mean()), cost / cost.mean()
        weight = REPORT_STEPS * pace / (min(self.seconds, self.memory_steps * pace) + REPORT_STEPS * pace)
        self.steps, self.seconds = REPORT_STEPS / weight, REPORT_STEPS / weight * pace
        changes, self.last = np.abs(np.log(now / self.last)), now
        self.own_noise += 0.1 * (changes - self.own_noise)
        noise = np.maximum(self.own_noise, max(self.noise, self.spread))
        self.mean = self.mean.clip(now * np.exp(-5 * noise), now * np.exp(12 * noise))
        off = now - self.mean
        self.mean += weight * off
        self.variance = (1 - weight) * (self.variance + weight * off * off)
        self.spread, self.reports = float(np.median(self.variance**0.5 / self.mean)), self.reports + 1
        self.noise += max(0.1, 1 / self.reports) * (float(np.median(changes)) - self.noise)

    def reliable_slowness(self) -> Array:
        off = np.log(self.mean + 0.7 * self.variance**0.5)
        off -= np.median(off)
        seen_steps = min(6 * (self.spread / (self.noise + 1e-9)) ** 2, 200)
        pairs = (self.noise, 12), (self.spread, seen_steps)
        error = max(depth * (spell / (spell + self.steps + 1)) ** 0.5 for depth, spell in pairs)
        doubt = min(1, 0.4 * (1 + 500 / (self.steps + 1)) * error / (np.median(np.abs(off)) + 1e-9))
        limit = 4 * error * doubt**2
        kept = np.where(np.abs(off) > limit, off - limit**2 / (off + 1e-12), 0)
        return np.asarray(np.maximum(np.exp(kept), 1 / 1.2))


@dataclass
class Design:
    trace: Trace
    price: Price
    memory_steps: float = 400
    band: float = 0.1  # by which a node may be over the even load
    trusted_steps: float = 20  # for which a gain is taken to last
    seed: int = 0

    def __post_init__(self) -> None:
        self.steps, self.nodes = self.trace.cost.shape
        self.tree = first_tree(self.nodes)
        self.boxes = boxes_for(self.tree, np.ones(self.nodes))
        self.speeds, self.slowness = Speeds(self.nodes, self.memory_steps), np.ones(self.nodes)
        self.step, self.pace, self.free_at = 0, 0.0, 0
        self.power, self.even = np.ones(self.nodes), 1.0
        self.begin()

    def begin(self) -> None:
        pass

    def propose(self) -> Change | None:
        return None

    def advise(self, step: int, cost: Array) -> Change | None:
        self.speeds.note(cost)
        self.step, self.pace, self.slowness = step, float(np.median(cost)), self.speeds.reliable_slowness()
        self.power = np.minimum(1 / self.slowness, MOST_SHARE * (1 / self.slowness).mean())
        self.even = 1 / self.power.mean()
        change = self.propose() if step >= self.free_at else None
        if change and change.carried.any():
            self.free_at = step + self.price.steps
        return change

    def price_in_steps(self, shares: Array) -> float:
        share_bytes = self.trace.agents[self.step].mean() * self.trace.agent_bytes
        return float(
            shares.max() * share_bytes * self.price.seconds_per_byte / self.pace + self.price.fixed_steps
        )

    def repays(self, gain: float, shares: Array) -> bool:
        return gain * min(self.trusted_steps, self.steps - self.step - LEAD_STEPS) > self.price_in_steps(
            shares
        )

    def most(self, boxes: Array) -> float:
        return float((shares_of(boxes) * self.slowness).max())

    def adopt(self, boxes: Array) -> Change:
        old, self.boxes = self.boxes, boxes
        return change_of(old, boxes)


class Today(Design):
    """Balancer::choose, with no trends, new cuts or memory. `band` is the cuts' tolerance, if not 0."""

    def begin(self) -> None:
        self.uneven_steps, self.wasted_steps, self.patience, self.owed, self.before = (
            0,
            0.0,
            1.0,
            0.0,
            self.boxes,
        )

    def propose(self) -> Change | None:
        if self.owed > 0:
            was, now = ((shares_of(boxes) * self.speeds.last).max() for boxes in (self.before, self.boxes))
            self.owed -= REPORT_STEPS * (was - now) * self.pace
            self.patience /= 2 if self.owed <= 0 else 1
        self.patience = max(1, self.patience * 2 ** (-REPORT_STEPS / 100))
        band, most = max(min(0.4, 0.03 + 0.3 * self.speeds.noise), self.band), self.most(self.boxes)
        if most <= (1 + band) * self.even:
            self.uneven_steps, self.wasted_steps = 0, 0
            return None
        self.uneven_steps += REPORT_STEPS
        self.wasted_steps += REPORT_STEPS * (most - self.even)
        boxes = shifted(self.tree, self.boxes, self.power, self.band or band / 3)
        gain, price = most - self.most(boxes), self.price_in_steps(np.add(*carried(self.boxes, boxes)))
        evidence = gain * self.trusted_steps + min(self.wasted_steps, gain * self.uneven_steps)
        left = self.steps - self.step - LEAD_STEPS
        if min(gain * left, evidence / self.patience / (1.5 if self.owed > 0 else 1)) <= price:
            return None
        self.patience = min(2 * self.patience, 8) if self.owed > 0 else self.patience
        self.uneven_steps, self.wasted_steps, self.owed, self.before = 0, 0, price * self.pace, self.boxes
        return self.adopt(boxes)


class Local(Design):
    """Relieves each node that is over the band, within the smallest branch that has room."""

    def propose(self) -> Change | None:
        boxes, loads = self.boxes, shares_of(self.boxes) * self.slowness
        for node in np.argsort(-loads)[: max(4, self.nodes // 16)]:
            shares = shares_of(boxes)
            if shares[node] * self.slowness[node] <= (1 + self.band) * self.even:
                continue
            for branch in self.tree.path_to(int(node)):
                room = (
                    (1 + self.band / 2)
                    * self.even
                    * self.power[branch.nodes].sum()
                    / shares[branch.nodes].sum()
                )
                if room >= 1:
                    new = shifted(branch, boxes, self.power, room - 1)
                    was, now = (
                        (each * self.slowness)[branch.nodes].max() for each in (shares, shares_of(new))
                    )
                    if self.repays(was - now, np.add(*carried(boxes, new))):
                        boxes = new
                    break
        return None if boxes is self.boxes else self.adopt(boxes)


class Boxes(Design):
    """The cuts stay. A node over the band gives tiles of its box to the least busy nodes anywhere."""

    SIDE = 5  # tiles along a box

    def begin(self) -> None:
        self.home = change_of(self.boxes, self.boxes)
        self.tiles = np.eye(self.nodes, dtype=int) * self.SIDE**2  # that each node has of each box

    def propose(self) -> Change | None:
        tile, tiles, moved = 1 / self.SIDE**2, self.tiles, np.zeros(self.nodes)
        shares, step = tiles.sum(1) * tile, tile + self.trace.halo_share / self.SIDE
        for node in np.argsort(-shares * self.slowness):
            load = shares[node] * self.slowness[node]
            if load <= (1 + self.band) * self.even or not self.repays(
                tile * self.slowness[node], np.array(tile)
            ):
                break
            while shares[node] * self.slowness[node] > (1 + self.band / 2) * self.even:
                after = np.where(shares + tile > MOST_SHARE, np.inf, (shares + step) * self.slowness)
                # A box's first owner is preferred, since that heals a seam.
                taker = int((after - self.band / 2 * (tiles[node] > 0)).argmin())
                if after[taker] >= (shares[node] - tile / 2) * self.slowness[node]:
                    break
                tiles[node, (box := taker if tiles[node, taker] else self.box_to_give(int(node)))] -= 1
                tiles[taker, box] += 1
                shares[[node, taker]] += -tile, tile
                moved[[node, taker]] += tile
        if not moved.any():
            return None
        guests = tiles - np.diag(tiles.diagonal())
        rims = self.home.rims + (guests.sum(1) + guests.sum(0) / 2) / self.SIDE
        peers = self.home.peers.copy()
        for host, box in zip(
            *np.nonzero(guests), strict=True
        ):  # A tile is taken to touch all that its box does.
            peers[host] |= self.home.peers[box] | (guests[:, box] > 0)
        return Change(shares, rims, peers | peers.T, moved)

    def box_to_give(self, node: int) -> int:
        return next((int(box) for box in np.flatnonzero(self.tiles[node]) if box != node), node)


class SeamlessBoxes(Boxes):
    """A bound on what better-placed tiles could give: they bring no ghosts and no peers."""

    def propose(self) -> Change | None:
        change = super().propose()
        return replace(change, rims=self.home.rims, peers=self.home.peers) if change else None


class Drop(Design):
    """Nodes over the band get nothing, up to a tenth of them. The rest get equal shares."""

    def begin(self) -> None:
        self.weights = np.ones(self.nodes)

    def propose(self) -> Change | None:
        slow = self.slowness > max(1 + self.band, float(np.percentile(self.slowness, 90)))
        weights = np.where(slow, 1e-3, self.weights)
        if (weights == self.weights).all() or (weights < 1).mean() > 0.1:
            return None
        boxes = shifted(self.tree, self.boxes, weights, 0.1)
        if not self.repays(self.most(self.boxes) - self.most(boxes), np.add(*carried(self.boxes, boxes))):
            return None
        self.weights = weights
        return self.adopt(boxes)


class Swap(Design):
    """An heir takes a slow node's region for free, and has the costs of a machine drawn from the trace."""

    CATCH_UP_STEPS, SPARES = 50, 0.02

    def begin(self) -> None:
        self.machines, self.random = np.arange(self.nodes), np.random.default_rng(self.seed)
        self.heirs: dict[int, int] = {}  # when each node's takes over

    def propose(self) -> Change | None:
        for node in [node for node, step in self.heirs.items() if step + 2 * REPORT_STEPS <= self.step]:
            del self.heirs[node]
            self.speeds.mean[node], self.speeds.variance[node] = self.speeds.last[node], 0
            self.slowness[node] = 1
        slow = [
            int(n)
            for n in np.argsort(-self.slowness)
            if self.slowness[n] > 1 + self.band and n not in self.heirs
        ]
        slow = slow[: int(np.ceil(self.SPARES * self.nodes)) - len(self.heirs)]
        if not slow:
            return None
        self.heirs |= dict.fromkeys(slow, self.step + LEAD_STEPS + self.CATCH_UP_STEPS)
        self.machines = self.machines.copy()
        self.machines[slow] = self.random.integers(self.nodes, size=len(slow))
        change = change_of(self.boxes, self.boxes)
        change.machines, change.wait_steps = self.machines, self.CATCH_UP_STEPS
        change.carried = np.zeros(self.nodes)
        return change


class LateSwap(Swap):
    CATCH_UP_STEPS = 150


class SwapAndShift(Swap, Today):
    """Swaps nodes that are over the band, and otherwise follows today's rule as it is."""

    def begin(self) -> None:
        Swap.begin(self)
        Today.begin(self)
        self.swap_band = self.band

    def propose(self) -> Change | None:
        self.band = self.swap_band
        swap = Swap.propose(self)
        self.band, self.trusted_steps = 0, 20
        return swap or Today.propose(self)
