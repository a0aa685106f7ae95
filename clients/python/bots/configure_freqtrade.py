"""Prints the freqtrade configuration that points its Binance exchange at `bexley adapter`.

Usage: python configure_freqtrade.py ADDRESS CREDENTIALS_FILE > adapter.json
"""

import json
import re
import sys
from pathlib import Path
from typing import Any

import ccxt.pro

OPTIONS = {"fetchMarkets": {"types": ["spot"]}, "fetchCurrencies": False, "fetchMargins": False}


def rewrite_urls(urls: Any, address: str) -> Any:
    if isinstance(urls, dict):
        return {name: rewrite_urls(value, address) for name, value in urls.items()}
    return re.sub(r"^(http|ws)s://[^/]+", rf"\1://{address}", urls)


def main() -> None:
    address, credentials_file = sys.argv[1:]
    credentials = json.loads(Path(credentials_file).read_text())
    urls = rewrite_urls(ccxt.pro.binance().urls["api"], address)
    exchange = {
        "name": "binance",
        "key": credentials["apiKey"],
        "secret": credentials["secret"],
        "ccxt_config": {"urls": {"api": urls}, "options": OPTIONS},
    }
    print(json.dumps({"exchange": exchange}, indent=2))


if __name__ == "__main__":
    main()
