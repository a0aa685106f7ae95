"""Promises to an account that stays within the default allowance."""

from collections.abc import Iterator

from ..history import History


def check_allowances(history: History) -> Iterator[str]:
    """No retry, replay, restart or other account makes a node refuse it for its allowance."""
    accounts = {event["compliant_account"] for event in history.events["allowance"]}
    results = [
        (event, event["query"].value["request"]["account"], result)
        for event, result in history.list_responses("Request")
    ] + [
        (event, event["query"].value.value["command"]["account"], response["outcome"])
        for event, response in history.list_responses("Transaction")
        if event["query"].value.name == "Owner"
    ]
    for event, account, result in results:
        if (
            account in accounts
            and result.name == "Err"
            and result.value.name == "AllowanceExceeded"
        ):
            yield f"{event['node']} refused account {account}, which is within its allowance"
