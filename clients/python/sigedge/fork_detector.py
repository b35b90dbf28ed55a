"""Detects that an object has been copied into a child process."""

import mmap

MADV_WIPEONFORK = 18  # The mmap module does not define it.


class ForkDetector:
    def __init__(self) -> None:
        self._page = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        self._page.madvise(MADV_WIPEONFORK)
        self._page[0] = 1

    def is_in_child(self) -> bool:
        return self._page[0] == 0
