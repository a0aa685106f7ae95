"""Runs Hummingbot's headless engine with its Binance connector pointed at `bexley adapter`.

Usage: HBOT_PASSWORD=... python run_hummingbot.py ADDRESS CREDENTIALS_FILE STRATEGY_FILE_NAME

Hummingbot has no setting for the connector's URLs, so this replaces its three constants. It also
stores the adapter's API key as that of the `binance` connector.
"""

import json
import os
import sys
from pathlib import Path

from hummingbot.cli import engine
from hummingbot.client.config import config_crypt
from hummingbot.client.config.config_helpers import ClientConfigAdapter
from hummingbot.client.config.security import Security
from hummingbot.connector.exchange.binance import binance_constants, binance_utils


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
    store_credentials(Path(credentials_file))
    sys.argv[1:] = ["--name", Path(strategy_file_name).stem, "--config", strategy_file_name]
    engine.main()


if __name__ == "__main__":
    main()
