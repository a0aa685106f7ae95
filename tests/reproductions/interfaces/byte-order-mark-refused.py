#!/usr/bin/env python3
"""A key file or genesis.json that an editor saved as "UTF-8 with BOM" is refused with a message that hides the cause.

--control: the files have CRLF line endings and no byte order mark.
"""

import re

from bexley import SigningKey
from support import IS_CONTROL, run_scenario


def check_cluster(cluster):
    key, genesis = cluster.root_directory / "owner.key", cluster.root_directory / "genesis.json"
    cluster.run_command(f"key create --output {key}")
    for source, target in [(key, key), (cluster.directory / "genesis.json", genesis)]:
        target.write_text(source.read_text(), encoding="utf-8" if IS_CONTROL else "utf-8-sig", newline="\r\n")
    readers = [
        lambda: cluster.run_command(f"key show --key {key}"),
        lambda: cluster.run_command(f"ledger --genesis {genesis}"),
        lambda: SigningKey.read_file(key),
    ]
    errors = []
    for read_file in readers:
        try:
            read_file()
        except Exception as error:
            if not re.search("BOM|byte order mark", str(error)):
                errors.append(str(error).strip())
    return bool(errors), f"errors that do not name the byte order mark: {errors}"


run_scenario(check_cluster)
