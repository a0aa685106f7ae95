"""Byzantine matchers, through the fault commands of `bexley-scenario` nodes."""

import asyncio

from .cluster import Node
from .codec import Variant, encode_value
from .recorder import QUERY_TIMEOUT_S, Recorder

# `FaultCommand::Forge` with one window for all time, and then `is_flooder`.
FORGE_PREFIX = b"\4" + encode_value("Vec<(u64, u64)>", [{"first": 0, "second": 2**63}])


def create_forge_query(*, is_flooder: bool) -> Variant:
    """A command is the destination of an unsigned withdrawal by the zero key."""
    destination = (FORGE_PREFIX + bytes([is_flooder])).hex()
    operation = Variant("Withdraw", {"asset": 0, "amount": 0, "destination": destination})
    command = {"account": 0, "nonce": 0, "operation": operation}
    fields = {"command": command, "owner_key": bytes(32), "signature": bytes(64)}
    return Variant("SubmitTransaction", Variant("Owner", fields))


async def forge_batches(recorder: Recorder, node: Node, *, is_flooder: bool) -> None:
    """Repeat the command, because a restart clears it.

    A flooder withholds every batch and floods the validators. Others forge 1% of their deliveries.
    """
    while True:
        query = create_forge_query(is_flooder=is_flooder)
        if await recorder.channels[node].send_query(query, QUERY_TIMEOUT_S):
            name = "forgery flood command" if is_flooder else "forgery command"
            recorder.writer.record_event("fault", name=name, nodes=[node.name])
        await asyncio.sleep(2)
