"""Gives a node's link a long round trip, also on kernels that have no netem."""

import contextlib
import queue
import socket
import threading
import time

from _rig import sh

SOL_PACKET, PACKET_VNET_HDR, SO_RCVBUFFORCE, ETH_P_ALL = 263, 15, 33, 3


class DelayedLink:
    """Relays the frames between node `n` and the hub. `round_trip` is in seconds, and may be changed."""

    def __init__(self, n):
        self.round_trip = 0
        sh(
            f"ip link add a{n} type veth peer name b{n}; ip link set a{n} master hub0 up; "
            f"ip link set b{n} up; ip link set v{n} nomaster arp off; ip link set b{n} arp off"
        )
        ends = [self.open(name) for name in (f"v{n}", f"b{n}")]
        for source, target in (ends, ends[::-1]):
            frames = queue.SimpleQueue()
            threading.Thread(target=self.take, args=(source, frames), daemon=True).start()
            threading.Thread(target=self.give, args=(frames, target), daemon=True).start()

    @staticmethod
    def open(name):
        end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
        end.bind((name, ETH_P_ALL))
        return end

    def take(self, source, frames):
        while True:
            frame, (_, _, kind, *_) = source.recvfrom(1 << 17)
            if kind != socket.PACKET_OUTGOING:
                frames.put((time.monotonic() + self.round_trip / 2, frame))

    @staticmethod
    def give(frames, target):
        while True:
            due, frame = frames.get()
            time.sleep(max(0, due - time.monotonic()))
            with contextlib.suppress(OSError):
                target.send(frame)
