"""The keepalive interval, which adapts to a NAT that expires idle mappings early."""

from enum import Enum, auto

REPETITION_ROUND_COUNT = 8
INCREASE_ROUND_COUNT = 16
MAX_INCREASE_ROUND_COUNT = 512
IDLE_TIME_MARGIN_S = 1


class _Event(Enum):
    EXPIRY = auto()
    INCREASE = auto()


class AdaptiveInterval:
    def __init__(self, max_interval_s: float) -> None:
        self.interval_s = self.max_interval_s = self._min_interval_s = max_interval_s
        self._latest_event: _Event | None = None
        self._round_count = 0
        self._increase_round_count = INCREASE_ROUND_COUNT

    def set_min_interval(self, min_interval_s: float) -> None:
        self._min_interval_s = min(min_interval_s, self.max_interval_s)
        self._set_interval(self.interval_s)

    def handle_address_change(self, idle_time_s: float) -> None:
        """The public address changed after `idle_time_s` without a datagram or a timeout."""
        if not self._min_interval_s <= idle_time_s <= self.interval_s + IDLE_TIME_MARGIN_S:
            return
        if self._latest_event is _Event.EXPIRY:
            self._set_interval(min(idle_time_s, self.interval_s) * 2 / 3)
        elif self._latest_event is _Event.INCREASE:
            self._set_interval(self.interval_s * 4 / 5)
            self._increase_round_count = min(
                2 * self._increase_round_count, MAX_INCREASE_ROUND_COUNT
            )
        self._latest_event = None if self._latest_event else _Event.EXPIRY
        self._round_count = 0

    def handle_periodic_round(self) -> None:
        self._round_count += 1
        if self._round_count > REPETITION_ROUND_COUNT:
            if self._latest_event is _Event.INCREASE:
                self._increase_round_count = INCREASE_ROUND_COUNT
            self._latest_event = None
        is_shortened = self.interval_s < self.max_interval_s
        if is_shortened and self._round_count >= self._increase_round_count:
            self._set_interval(self.interval_s * 5 / 4)
            self._latest_event = _Event.INCREASE
            self._round_count = 0

    def _set_interval(self, interval_s: float) -> None:
        self.interval_s = max(self._min_interval_s, min(interval_s, self.max_interval_s))
