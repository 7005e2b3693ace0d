"""Reads saved steps straight from data folders, as docs/checkpoint-format.md describes them."""

import ctypes
import struct
from collections import Counter, defaultdict

TRAILER = struct.Struct("<8sIIQQ")
INDEX_ENTRY = struct.Struct("<IIQ48x")
PARCEL_HEADER = struct.Struct("<IIII48x")
GRID_PART_BYTES = 32
ID_BYTES = 16
POSITION_BYTES = 24
COMPRESSED_HEADER = struct.Struct("<BI")
COMPRESSED_MARKS = (0, 1)


def saves_on_two_disks(data_folders, run_number):
    """For each save of a run: its step, and the agents in those of its pieces that two disks hold alike."""
    copies = Counter()
    for folder in data_folders:
        for path in (folder / "vault" / f"{run_number:016x}").glob("*.piece"):
            copies[path.name, path.read_bytes()] += 1
    saves = defaultdict(list)
    for (name, content), count in copies.items():
        step, epoch = map(int, name.split("-")[:2])
        if count >= 2:
            saves[step, epoch] += list(ids_in_piece(content))
    return [
        {"step": step, "agents": len(found), "ids": len(set(found))} for (step, _), found in saves.items()
    ]


def ids_in_piece(piece):
    """None, if the piece does not end in a trailer."""
    magic, _, entries, length, _ = TRAILER.unpack(piece[-TRAILER.size :].rjust(TRAILER.size, b"\0"))
    if (magic, length) != (b"halopiec", len(piece)):
        return
    offset = 0
    for stored, plain, _ in INDEX_ENTRY.iter_unpack(
        piece[-TRAILER.size - entries * INDEX_ENTRY.size : -TRAILER.size]
    ):
        entry = piece[offset : offset + stored]
        if stored >= plain:
            yield from ids(entry)
        elif entry[0] in COMPRESSED_MARKS:
            yield from ids_in_compressed(entry)
        else:
            yield from ids(decompress(entry, plain))
        offset += stored


def ids_in_compressed(parcel):
    _, agents = COMPRESSED_HEADER.unpack_from(parcel)
    return (
        parcel[at : at + ID_BYTES] for at in range(COMPRESSED_HEADER.size, len(parcel), ID_BYTES)[:agents]
    )


def decompress(block, length):
    plain = ctypes.create_string_buffer(length)
    if ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe(block, plain, len(block), length) != length:
        return bytes(PARCEL_HEADER.size)  # a parcel of nobody
    return plain.raw


def ids(parcel):
    kinds, grid_parts, _, _ = PARCEL_HEADER.unpack_from(parcel)
    offset = PARCEL_HEADER.size + 8 * kinds + GRID_PART_BYTES * grid_parts
    for agents, record_bytes in struct.iter_unpack("<II", parcel[PARCEL_HEADER.size :][: 8 * kinds]):
        yield from (parcel[offset + ID_BYTES * i : offset + ID_BYTES * (i + 1)] for i in range(agents))
        offset += agents * (ID_BYTES + POSITION_BYTES) + (agents * record_bytes + 7) // 8 * 8
