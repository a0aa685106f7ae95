"""Two accounts with the default allowance, which the other accounts' multiplier lifts.

One trades well within it. The other sends unlocks as fast as the matchers accept them.
"""

from collections import deque
from functools import partial

from .client import Account
from .codec import Variant
from .workload import Workload

FIRST_RULES_VERSION_WITH_ALLOWANCES = 2
UNLOCKS_PER_REQUEST = 16


class AllowanceClient:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.client = workload, workload.client

    async def start_clients(self) -> None:
        """Return once a matcher has refused the second account, or at once under older rules."""
        workload = self.workload
        if (await self.client.read_ledger())["rules_version"] < FIRST_RULES_VERSION_WITH_ALLOWANCES:
            return
        compliant, excessive = await self.open_account(), await self.open_account()
        await workload.wait_for_matchers()
        workload.recorder.writer.record_event("allowance", compliant_account=compliant.account_id)
        workload.recent_orders[compliant] = deque(maxlen=20)
        workload.start_loop(partial(workload.send_actions, compliant), 0.4)
        workload.start_loop(partial(workload.move_funds, compliant), 4)
        await self.exhaust_allowance(excessive)
        workload.start_loop(partial(self.submit_unlocks, excessive), 0.5)

    async def open_account(self) -> Account:
        account = await self.workload.add_trader()
        nonce = (await self.client.read_ledger())["next_governance_nonce"]
        setting = {"account": account.account_id, "multiplier": 1}
        await self.client.submit_proposal(nonce, "SetAllowance", setting)
        return account

    def create_unlocks(self) -> list[Variant]:
        fields = {"asset": self.workload.assets[0], "amount": 1}
        return [Variant("Unlock", fields)] * UNLOCKS_PER_REQUEST

    async def exhaust_allowance(self, account: Account) -> None:
        while True:
            signed = self.client.sign_request(account, self.create_unlocks())
            results = await self.client.send_request_copies(signed, 1)
            if any(row.name == "Err" and row.value.name == "AllowanceExceeded" for row in results):
                return

    async def submit_unlocks(self, account: Account) -> None:
        await self.client.submit_request(account, self.create_unlocks())
