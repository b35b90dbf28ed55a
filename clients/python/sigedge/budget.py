"""The budget that pays for a flow's control datagrams. Times are in seconds."""

CAPACITY = 8
CAPACITY_AFTER_CHANGE = 16
TOKENS_PER_ROUND = 2.4
MAX_EXCESS_LIFETIME_S = 10

# What a real change adds.
NEW_NETWORK_TOKENS = 16
ROUTE_CHANGE_TOKENS = 4
NEW_EPOCH_TOKENS = 3
MAX_ROUTE_CHANGES_PER_ROUND = 4


class Budget:
    def __init__(self, interval_s: float) -> None:
        self.token_count = 0.0
        self._excess_lifetime_s = min(interval_s, MAX_EXCESS_LIFETIME_S)
        self._excess_expiry_time = 0.0
        self._route_change_count = 0
        self.known_epochs: set[bytes] = set()

    def expire_excess(self, now: float) -> None:
        if now >= self._excess_expiry_time:
            self.token_count = min(self.token_count, CAPACITY)

    def spend_token(self, min_token_count: int) -> bool:
        """Pay for one datagram, unless the budget has less than `min_token_count`."""
        if self.token_count < min_token_count:
            return False
        self.token_count -= 1
        return True

    def record_round(self, keepalive_count: int) -> None:
        refilled_count = min(self.token_count + TOKENS_PER_ROUND - keepalive_count, CAPACITY)
        self.token_count = max(self.token_count, refilled_count)
        self._route_change_count = 0

    def record_change(self, now: float, token_count: int) -> None:
        self.expire_excess(now)
        self.token_count = min(self.token_count + token_count, CAPACITY_AFTER_CHANGE)
        self._excess_expiry_time = now + self._excess_lifetime_s

    def record_epoch(self, now: float, epoch: bytes) -> None:
        """Add tokens only once for each epoch, so that replays add none."""
        if epoch not in self.known_epochs:
            self.known_epochs.add(epoch)
            self.record_change(now, NEW_EPOCH_TOKENS)

    def record_route_change(self, now: float) -> None:
        self._route_change_count += 1
        if self._route_change_count <= MAX_ROUTE_CHANGES_PER_ROUND:
            self.record_change(now, ROUTE_CHANGE_TOKENS)
