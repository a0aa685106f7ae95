#!/usr/bin/env python3
"""A misspelled optional field in a proposal file is ignored, so `set_issuer` with "issuer-key" freezes the asset.

No fault is needed. --control: the field is spelled "issuer_key".
"""

import json

from support import IS_CONTROL, run_scenario


def check_cluster(cluster):
    directory = cluster.root_directory
    proposal, approvals = directory / "proposal.json", []
    public_key = cluster.run_command(f"key create --output {directory}/issuer.key").strip()
    cluster.run_command(f"governance propose set-issuer --asset 0 --issuer-key {public_key} --output {proposal}")
    if not IS_CONTROL:
        proposal.write_text(proposal.read_text().replace('"issuer_key"', '"issuer-key"'))
    try:
        print(cluster.run_command(f"governance show {proposal}"))
    except RuntimeError as error:
        assert not IS_CONTROL, error
        return False, f"the file is refused: {error}"
    for key in cluster.directory.glob("keys/governance*"):
        approvals.append(f"{directory}/{key.name}.json")
        cluster.run_command(f"governance sign {proposal} --key {key} --output {approvals[-1]}")
    cluster.run_command(f"governance submit {proposal} --approvals {' '.join(approvals)}")
    asset = json.loads(cluster.run_command("ledger --json"))["assets"][0]
    return asset[
        "is_frozen"
    ], f"submit succeeded; is_frozen={asset['is_frozen']} has_new_issuer={public_key in json.dumps(asset)}"


run_scenario(check_cluster)
