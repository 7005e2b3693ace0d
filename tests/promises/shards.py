"""Reads saved steps straight from data folders, as docs/checkpoint-format.md describes them."""

import ctypes
import struct
from collections import Counter, defaultdict

TRAILER = struct.Struct("<8sIIQQ")
INDEX_ENTRY = struct.Struct("<IIQ48x")
CHUNK_HEADER = struct.Struct("<IIII48x")
GRID_PART_BYTES = 32
ID_BYTES = 16
POSITION_BYTES = 24
COMPRESSED_HEADER = struct.Struct("<BI")
COMPRESSED_MARKS = (0, 1)


def saves_on_two_disks(data_folders, run_number):
    """For each save of a run: its step, and the agents in those of its shards that two disks hold alike."""
    copies = Counter()
    for folder in data_folders:
        for path in (folder / "vault" / f"{run_number:016x}").glob("*.piece"):
            copies[path.name, path.read_bytes()] += 1
    saves = defaultdict(list)
    for (name, content), count in copies.items():
        step, epoch = map(int, name.split("-")[:2])
        if count >= 2:
            saves[step, epoch] += list(ids_in_shard(content))
    return [
        {"step": step, "agents": len(found), "ids": len(set(found))} for (step, _), found in saves.items()
    ]


def ids_in_shard(shard):
    """None, if the shard does not end in a trailer."""
    magic, _, entries, length, _ = TRAILER.unpack(shard[-TRAILER.size :].rjust(TRAILER.size, b"\0"))
    if (magic, length) != (b"halopiec", len(shard)):
        return
    offset = 0
    for stored, plain, _ in INDEX_ENTRY.iter_unpack(
        shard[-TRAILER.size - entries * INDEX_ENTRY.size : -TRAILER.size]
    ):
        entry = shard[offset : offset + stored]
        if stored >= plain:
            yield from ids(entry)
        elif entry[0] in COMPRESSED_MARKS:
            yield from ids_in_compressed(entry)
        else:
            yield from ids(decompress(entry, plain))
        offset += stored


def ids_in_compressed(chunk):
    _, agents = COMPRESSED_HEADER.unpack_from(chunk)
    return (chunk[at : at + ID_BYTES] for at in range(COMPRESSED_HEADER.size, len(chunk), ID_BYTES)[:agents])


def decompress(block, length):
    plain = ctypes.create_string_buffer(length)
    if ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe(block, plain, len(block), length) != length:
        return bytes(CHUNK_HEADER.size)  # a chunk of nobody
    return plain.raw


def ids(chunk):
    kinds, grid_parts, _, _ = CHUNK_HEADER.unpack_from(chunk)
    offset = CHUNK_HEADER.size + 8 * kinds + GRID_PART_BYTES * grid_parts
    for agents, record_bytes in struct.iter_unpack("<II", chunk[CHUNK_HEADER.size :][: 8 * kinds]):
        yield from (chunk[offset + ID_BYTES * i : offset + ID_BYTES * (i + 1)] for i in range(agents))
        offset += agents * (ID_BYTES + POSITION_BYTES) + (agents * record_bytes + 7) // 8 * 8
