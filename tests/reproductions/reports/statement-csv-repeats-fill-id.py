#!/usr/bin/env python3
"""`export statement` must give two different fills different identifiers.

A forced rotation separates the two fills. With --control, the rotation is not forced.
The identifier is every column outside VALUE_COLUMNS, so a new book_generation or fill_id column passes.
"""

import csv

from support import IS_CONTROL, run_scenario

VALUE_COLUMNS = {
    "height",
    "kind",
    "asset",
    "amount",
    "balance",
    "time",
    "counterparty",
    "deposit_sequence",
    "payout_sequence",
    "reference",
}


def check_cluster(cluster):
    fills = [cluster.settle_fill(20000, 5)]
    cluster.run_command("admin rotate-matchers" + ("" if IS_CONTROL else " --force"))
    fills.append(cluster.settle_fill(20100, 7))
    # The transfer finalizes a later block, so that the export includes both fills.
    cluster.run_command("account transfer --account 2 --recipient 3 --asset 0 --amount 1")
    output_path = cluster.root_directory / "statement.csv"
    cluster.run_command(f"export statement --account 0 --output {output_path}")
    with open(output_path, newline="") as file:
        rows = [row for row in csv.DictReader(file) if (row["kind"], row["asset"]) == ("fill", "1")]
    assert len(rows) == 2, f"expected 2 base asset rows, got rows={rows}"
    identifiers = [{name: value for name, value in row.items() if name not in VALUE_COLUMNS} for row in rows]
    return identifiers[0] == identifiers[
        1
    ], f"fills {[fill['id'] for fill in fills]} have the CSV identifiers {identifiers}"


run_scenario(check_cluster)
