"""The faults that strike one machine. Each takes that machine, the others, and random numbers.

None undoes itself: the driver ends an episode by mending every machine.
"""

import signal

from machines import flip_a_bit


def kill(victim, others, random):
    victim.kill()


def kill_etcd(victim, others, random):
    victim.send(signal.SIGKILL, victim.children())


def pause(victim, others, random):
    victim.send(signal.SIGSTOP)


def power_loss(victim, others, random):
    victim.send(signal.SIGSTOP)
    victim.disk.cut_power()
    victim.drop("output", "")  # so that no connection is closed
    victim.kill()
    victim.disk.restore_power()


def cut_off(victim, others, random):
    deafen(victim, others, random)
    mute(victim, others, random)


def deafen(victim, others, random):
    victim.ignore(others)


def mute(victim, others, random):
    for other in others:
        other.ignore([victim])


def break_one_link(victim, others, random):
    other = random.choice(others)
    victim.ignore([other])
    if random.random() < 0.5:
        other.ignore([victim])


def lose_packets(victim, others, random):
    victim.drop("input", f"numgen random mod 100 < {random.choice([2, 10, 30])}")


def full_disk(victim, others, random):
    victim.disk.fill()


def hung_disk(victim, others, random):
    victim.disk.freeze()


def empty_disk(victim, others, random):
    victim.kill()
    victim.disk.wipe()


def old_disk(victim, others, random):
    victim.kill()
    victim.disk.roll_back()


def damaged_disk(victim, others, random):
    """A bit of every file, the record's and etcd's included."""
    victim.kill()
    for path in victim.disk.files():
        flip_a_bit(path, random)


def flipped_bits(victim, others, random):
    """A bit of every checkpoint file, under a node that goes on running."""
    for path in victim.disk.files("vault"):
        flip_a_bit(path, random)


LOSING_DATA = [empty_disk, old_disk, damaged_disk, flipped_bits]
KEEPING_DATA = [
    kill,
    kill_etcd,
    pause,
    power_loss,
    cut_off,
    deafen,
    mute,
    break_one_link,
    lose_packets,
    full_disk,
]
