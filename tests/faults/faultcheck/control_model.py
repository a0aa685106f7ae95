"""The markets' statuses and the guardian's pauses, by docs/governance.md."""

from collections.abc import Iterator

from .codec import Struct, Variant

DAY_US = 86_400_000_000


class ControlModel:
    """`changes` lists what the last block changed for the matchers, as (market, name, value)."""

    def __init__(self) -> None:
        self.statuses: dict[int, str] = {}
        self.pause_ends: dict[int, int] = {}
        self.guardian: Struct | None = None
        self.next_guardian_nonce = 0
        self.changes: list[tuple[int, str, object]] = []
        self.clock = self.appointed_at = self.paused_us = self.paused_until = 0

    def set_status(self, market: int, status: str) -> None:
        self.pause_ends.pop(market, None)
        self.statuses[market] = status
        self.changes.append((market, "status", status))

    def start_block(self, clock: int) -> None:
        self.clock, self.changes = clock, []
        for market in [key for key, ends_at in self.pause_ends.items() if ends_at <= clock]:
            self.set_status(market, "Open")

    def apply_proposal(self, operation: Variant, effect: Variant) -> None:
        name, fields = operation
        if name in ("ListMarket", "ListMarketWithPrice"):
            market = effect.value["market"]
            self.changes.append((market, "stated_price_ticks", fields.get("reference_price_ticks")))
            self.set_status(market, "Open")
        elif name == "SetMarketStatus":
            self.set_status(fields["market"], fields["status"].name)
        elif name == "SetAuctionRules":
            self.changes.append((fields["market"], "rules", fields["rules"]))
        elif name == "SetMarketLimits":
            self.changes.append((fields["market"], "limits", fields["limits"]))
        elif name == "SetGuardian":
            self.guardian = fields["guardian"]
            self.appointed_at, self.paused_us, self.paused_until = self.clock, 0, 0
            for market in list(self.pause_ends):
                self.set_status(market, "Open")

    def apply_pause(self, pause: Struct, outcome: Variant) -> Iterator[str]:
        """Take `ends_at` from outcome, and yield an error for each bound that it exceeds."""
        command, guardian = pause["command"], self.guardian
        is_authorized = (
            guardian
            and guardian["public_key"] == pause["guardian_key"]
            and command["nonce"] == self.next_guardian_nonce
        )
        self.next_guardian_nonce += bool(is_authorized)
        if outcome.name != "Ok":
            return
        ends_at = outcome.value.value["ends_at"]
        if not guardian or not is_authorized or ends_at > self.clock + command["duration_us"]:
            yield f"{pause} paused until {ends_at} at clock {self.clock}"
            return
        for market in command["markets"]:
            if self.statuses[market] == "Open" or market in self.pause_ends:
                market_ends_at = max(ends_at, self.pause_ends.get(market, 0))
                self.set_status(market, "CancelOnly")
                self.pause_ends[market] = market_ends_at
        self.paused_us += max(0, ends_at - max(self.clock, self.paused_until))
        self.paused_until = max(self.paused_until, ends_at)
        budget_us = guardian["max_pause_us"] * (1 + (self.clock - self.appointed_at) / DAY_US)
        if self.paused_us > budget_us:
            yield f"the guardian has paused for {self.paused_us} us, above its budget {budget_us}"
