"""Finds flow records in a store's RocksDB files, without asking the store."""

import contextlib
import re
from pathlib import Path

FLOW_ID_SIZE = 16
LOG_BLOCK_SIZE = 32768
LOG_HEADER_SIZE = 7


def _read_file(path: Path) -> bytes:
    content = path.read_bytes()
    if path.suffix != ".log":
        return content
    # The header at the start of each block can be in the middle of a key.
    offsets = range(0, len(content), LOG_BLOCK_SIZE)
    return b"".join(content[start + LOG_HEADER_SIZE:start + LOG_BLOCK_SIZE] for start in offsets)


def read_store_files(data_directory: Path) -> bytes:
    """Return the concatenated write-ahead logs and tables."""
    content = b""
    # A log is deleted only after its table is complete, so this order misses no record.
    for pattern in ("records/*.log", "records/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            for path in sorted(data_directory.glob(pattern), reverse=True):
                content += _read_file(path)
    return content


def contains_flow_id(content: bytes, flow_id: str) -> bool:
    # A table omits the prefix that a key shares with the previous one.
    return bytes.fromhex(flow_id)[FLOW_ID_SIZE // 2:] in content


def find_record_size(content: bytes, flow_id: str) -> int | None:
    """Return the size of key and value, if a write-ahead log in `content` has the record."""
    key = re.escape(bytes([FLOW_ID_SIZE]) + bytes.fromhex(flow_id))
    if not (match := re.search(key + rb"([\x80-\xff]*[\x00-\x7f])", content)):
        return None
    varint: bytes = match[1]
    return FLOW_ID_SIZE + sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint))
