"""Each record's checksum tells the lap of the ring in which it was written.

A checksum of version 1 reads as lap 0. Once the ring has wrapped, the records that follow the newest are of
the lap before, or they would count as damaged. Early flash of version 2 has no label, but has no such
records.
"""

import zlib

from meshjoin.deployment import Table

_LAP_BEFORE_0 = 255 * 0x9E3779B1 % 2**32
_CHECK_BYTES = 4


def migrate(cells: bytearray, table: Table | None) -> None:
    if table is None:
        return
    body_bytes = 6 + 2 * len(table.columns)
    size = body_bytes + _CHECK_BYTES
    intact = []  # each record's time and kind, and where it starts
    for at in range(min(len(cells) // 4, 32_768), min(len(cells) - size + 1, len(cells.rstrip(b"\0"))), size):
        body, check = cells[at : at + body_bytes], cells[at + body_bytes : at + size]
        if body[5] & 3 and zlib.crc32(body) == int.from_bytes(check):
            intact.append((body[:6], at))
    _, newest_at = max(intact, default=(b"", 0))
    for at in (at for _, at in intact if at > newest_at):
        masked = zlib.crc32(cells[at : at + body_bytes]) ^ _LAP_BEFORE_0
        cells[at + body_bytes : at + size] = masked.to_bytes(_CHECK_BYTES)
