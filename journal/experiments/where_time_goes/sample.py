"""Twice a second: the time, the processors' ticks, bytes sent, sectors written, ms of disk work, free kB."""

import re
import time
from pathlib import Path

while True:
    cpu = Path("/proc/stat").read_text().split("\n")[0].split()[1:9]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent = max(int(link[9]) for link in links if link[0] != "lo")
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disks = [disk for disk in disks if re.fullmatch(r"[vs]d[a-z]|nvme\d+n\d+", disk[2])]
    free = re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]
    written, busy = sum(int(disk[9]) for disk in disks), max(int(disk[12]) for disk in disks)
    print(f"{time.time():.2f}", *cpu, sent, written, busy, free, flush=True)
    time.sleep(0.5)
