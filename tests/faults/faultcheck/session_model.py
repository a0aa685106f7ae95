"""The rules of "Sessions" in docs/trading-rules.md, for one session of one account."""

from collections import Counter
from dataclasses import dataclass, field

from .codec import Struct, Variant

SESSION_ID_COUNT = 1 << 64
SCHEDULE_ACTIONS = ("ScheduleCancelAll", "ScheduleSessionCancel")


def split_header(request: Struct) -> tuple[list[Variant], Struct | None]:
    """Return the actions of request, and its session header."""
    *actions, last = request["actions"]
    return (actions, last.value) if last.name == "Session" else (request["actions"], None)


def get_placed_order(action: Variant) -> Struct | None:
    if action.name == "PlaceWithOptions":
        action = Variant("Place", action.value["order"])
    return action.value if action.name == "Place" else None


def is_covered(order: Struct, cancel: Variant) -> bool:
    """Return whether cancel selects the order of a place or an amend."""
    if cancel.name == "Cancel":
        return all(order[name] == cancel.value[name] for name in ("client_order_id", "market"))
    if cancel.name == "CancelAll":
        return cancel.value["market"] in (None, order["market"])
    return cancel.name == "FenceAccount"


@dataclass
class SessionModel:
    """`cancels` holds each executed cancel with its sequence, until the floor passes it."""

    floor: int = 0
    max_sequence: int = 0
    trigger_at: int | None = None
    # The only key that can sign in it, from rules version 5.
    signer_key: bytes | None = None
    cancels: list[tuple[int, Variant]] = field(default_factory=list)
    schedule_sequences: Counter[str] = field(default_factory=Counter)

    def apply_header(self, header: Struct) -> None:
        self.floor = max(self.floor, header["floor"])
        self.max_sequence = max(self.max_sequence, header["sequence"])
        self.cancels = [row for row in self.cancels if row[0] > self.floor]

    def admit_action(self, sequence: int, action: Variant, account_fence: int) -> bool:
        """Record action, and return False if a later request supersedes it."""
        if action.name in ("Cancel", "CancelAll", "FenceAccount"):
            self.cancels.append((sequence, action))
            return True
        if action.name == "SuspendKey":
            return True
        if action.name in SCHEDULE_ACTIONS:
            sequences = self.schedule_sequences
            sequences[action.name] = max(sequences[action.name], sequence)
            return sequence == sequences[action.name]
        if action.name in ("Unlock", "MoveLocked"):
            return sequence >= self.floor
        later_cancels = (cancel for other, cancel in self.cancels if other > sequence)
        return sequence >= max(self.floor, account_fence) and not any(
            is_covered(get_placed_order(action) or action.value, cancel) for cancel in later_cancels
        )

    def fire_switch(self) -> None:
        self.trigger_at, self.floor = None, self.max_sequence + 1
