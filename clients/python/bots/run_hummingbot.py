"""Runs Hummingbot's headless engine with its Binance connector pointed at `bexley adapter`.

Usage: HBOT_PASSWORD=... python run_hummingbot.py ADDRESS CREDENTIALS_FILE STRATEGY_FILE_NAME

Hummingbot has no setting for the connector's URLs, so this replaces its three constants. It also
stores the adapter's API key as that of the `binance` connector, and makes the connector follow the
adapter's rules for an unknown outcome and for a closed stream.
"""

import asyncio
import json
import os
import re
import sys
from pathlib import Path
from typing import Any

from aiohttp import ClientError
from hummingbot.cli import engine
from hummingbot.client.config import config_crypt
from hummingbot.client.config.config_helpers import ClientConfigAdapter
from hummingbot.client.config.security import Security
from hummingbot.connector.exchange.binance import binance_constants, binance_utils
from hummingbot.connector.exchange.binance.binance_api_order_book_data_source import (
    BinanceAPIOrderBookDataSource as BookSource,
)
from hummingbot.connector.exchange.binance.binance_exchange import BinanceExchange
from hummingbot.core.web_assistant.ws_assistant import WSAssistant

RETRY_DELAY_S = 1
REFUSAL_PATTERN = re.compile(r'HTTP status is 4|"code":-1001\b')

send_order = BinanceExchange._place_order
subscribe_channels = BookSource._subscribe_channels


async def place_order(
    exchange: BinanceExchange, order_id: str, trading_pair: str, **arguments: Any
) -> tuple[str, float]:
    """Resolves an unknown outcome, after which Hummingbot would forget a resting order."""
    try:
        return await send_order(exchange, order_id, trading_pair, **arguments)
    except (OSError, ClientError) as error:
        if REFUSAL_PATTERN.search(str(error)):
            raise
    symbol = await exchange.exchange_symbol_associated_to_pair(trading_pair)
    while True:
        try:
            order = await exchange._api_get(
                path_url=binance_constants.ORDER_PATH_URL,
                params={"symbol": symbol, "origClientOrderId": order_id},
                is_auth_required=True,
            )
            return str(order["orderId"]), order["time"] / 1000
        except (OSError, ClientError) as error:
            if '"code":-2013' in str(error):
                raise
        await asyncio.sleep(RETRY_DELAY_S)


async def subscribe_with_snapshots(source: BookSource, socket: WSAssistant) -> None:
    """Hummingbot would miss the changes between two connections until its hourly snapshot."""
    await subscribe_channels(source, socket)
    for trading_pair in source._trading_pairs:
        snapshot = await source._order_book_snapshot(trading_pair)
        source._message_queue[source._snapshot_messages_queue_key].put_nowait(snapshot)


async def forward_snapshot(
    _source: BookSource, raw_message: object, message_queue: asyncio.Queue[object]
) -> None:
    message_queue.put_nowait(raw_message)


def store_credentials(credentials_file: Path) -> None:
    secrets = config_crypt.ETHKeyFileSecretManger(os.environ["HBOT_PASSWORD"])
    if Security.new_password_required():
        config_crypt.store_password_verification(secrets)
    if not config_crypt.validate_password(secrets):
        sys.exit("HBOT_PASSWORD is not the password of this Hummingbot installation")
    Security.secrets_manager = secrets
    credentials = json.loads(credentials_file.read_text())
    keys = binance_utils.BinanceConfigMap(
        binance_api_key=credentials["apiKey"], binance_api_secret=credentials["secret"]
    )
    Security.update_secure_config(ClientConfigAdapter(keys))


def main() -> None:
    address, credentials_file, strategy_file_name = sys.argv[1:]
    binance_constants.REST_URL = f"http://{address}/api/"
    binance_constants.WSS_URL = f"ws://{address}/ws"
    binance_constants.WSS_API_URL = f"ws://{address}/ws-api/v3"
    BinanceExchange._place_order = place_order
    BookSource._subscribe_channels = subscribe_with_snapshots
    BookSource._parse_order_book_snapshot_message = forward_snapshot
    store_credentials(Path(credentials_file))
    sys.argv[1:] = ["--name", Path(strategy_file_name).stem, "--config", strategy_file_name]
    engine.main()


if __name__ == "__main__":
    main()
