"""A blocking client of one or more gateways. It verifies fills and transaction outcomes."""

from collections.abc import Sequence
from pathlib import Path

from . import views
from .anchor import DEFAULT_MAX_ANCHOR_AGE_DAYS
from .base_client import BaseClient
from .codec import decode_json
from .errors import (
    ProofError,
)
from .gateways import Relays
from .genesis import GenesisHeader
from .ledger_client import LedgerClient
from .order_lookups import OrderLookupClient
from .receipts import FillId
from .stream import Subscription
from .trading_client import TradingClient
from .transactions import (
    FIRST_RULES_VERSION_WITH_EXPIRY,
)
from .verifier import VerifiedFill


class Client(OrderLookupClient, LedgerClient):
    """Reads wait for this client's earlier writes, and retry temporary errors for `timeout_s`."""

    def __init__(
        self,
        gateway_url: str | Sequence[str],
        genesis: GenesisHeader,
        timeout_s: float = 30,
        anchor_directory: str | Path | None = None,
        *,
        min_rules_version: int = FIRST_RULES_VERSION_WITH_EXPIRY,
        session_id: int | None = None,
        max_anchor_age_days: float = DEFAULT_MAX_ANCHOR_AGE_DAYS,
    ) -> None:
        """With a list of URLs, calls and subscriptions move to the next when one fails.

        `anchor_directory` defaults to that of the file from which `genesis` was read.
        `min_rules_version` is one that the chain is known to have. No proof shows the version, and
        a gateway that understates it would obtain transactions without an expiry or a reference,
        or requests without a session. `session_id` defaults to a random one.
        """
        BaseClient.__init__(
            self,
            gateway_url,
            genesis,
            timeout_s,
            anchor_directory,
            min_rules_version,
            session_id,
            max_anchor_age_days,
        )
        TradingClient.__init__(self)
        LedgerClient.__init__(self)
        self.get_status()
        self._anchor_renewal.run_now()

    def list_markets(self) -> list[views.Market]:
        return decode_json(list[views.Market], self.get_json("/markets"))

    def get_book(self, market: int, depth: int = 100) -> views.Book:
        return decode_json(views.Book, self._read(f"/markets/{market}/book", depth=depth))

    def get_price_bands(self, market: int) -> views.PriceBands:
        return decode_json(views.PriceBands, self.get_json(f"/markets/{market}/price-bands"))

    def get_auction(self, market: int) -> views.AuctionStatus:
        return decode_json(views.AuctionStatus, self._read(f"/markets/{market}/auction"))

    def get_account(self, account: int) -> views.Account:
        """Raises `syncing` if no gateway has this client's last ack."""

        def read_account() -> views.Account:
            body = self._read(f"/accounts/{account}", min_height=self._min_height)
            return decode_json(views.Account, body)

        view = read_account()
        if view.log_height == 0 and not self.get_status().is_log_stale:
            view = read_account()
        return view

    def list_orders(self, account: int) -> list[views.Order]:
        return decode_json(views.OrderList, self._read(f"/accounts/{account}/orders")).orders

    def subscribe(
        self, topic: str, after: str | None = None, *, relay_urls: Sequence[str] = ()
    ) -> Subscription:
        """Subscribes to a topic such as `book:0:20`, after the cursor `after`.

        With `relay_urls`, the messages come from those relays instead of the gateways.
        """
        cursor, servers = after or self._get_newest_cursor(topic), self._gateways
        if relay_urls:
            servers = Relays(relay_urls, self.chain_id, self.timeout_s)
        return Subscription(servers, topic, cursor, self.timeout_s)

    def get_fill_proof(self, fill_id: FillId) -> bytes:
        """Waits until the fill is final, and returns its Borsh proof without verifying it."""
        body = self._call_with_retries(f"/fills/{fill_id}/proof", ["not_found"])
        return decode_json(views.Encoded, body).borsh

    def get_verified_fill(self, fill_id: FillId) -> VerifiedFill:
        """Waits until the fill is final, and verifies its proof against the genesis header."""
        proof = self.get_fill_proof(fill_id)
        verified = self._run_verifier(lambda: self._verifier.verify_fill_proof(proof))
        if verified.fill_id != fill_id:
            raise ProofError(f"the proof is of fill {verified.fill_id}; expected {fill_id}")
        return verified

    def _get_newest_cursor(self, topic: str) -> str | None:
        """Without a cursor, a disconnection before the first message would leave a gap."""
        if topic.split(":")[0] not in ("blocks", "aggregated_trades", "trades", "fills"):
            return None  # The other topics start with a snapshot.
        return decode_json(views.StreamPage, self.get_json("/stream/page", topic=topic)).cursor
