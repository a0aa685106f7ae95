"""Signed requests and transactions, retried with the same bytes until their outcome is known."""

import asyncio
from itertools import count
from typing import Any

from nacl.signing import SigningKey

from .cluster import Node
from .codec import Struct, Variant, encode_value
from .history import get_time_us
from .protocol import SECOND_US, SIGNATURE_DOMAINS, create_message
from .recorder import Recorder

REQUEST_LIFETIMES_S = (1, 5, 30)
RETRY_DELAY_S = 0.1


class Account:
    """An account that the recorder opened. Only one task at a time may use next_nonce."""

    def __init__(self, account_id: int, key: SigningKey) -> None:
        self.account_id, self.key = account_id, key
        self.next_nonce = 0
        self.request_ids = count(1)
        self.client_order_ids = count(1)


class ExchangeClient:
    """Tracks the highest heights that it has seen, and passes them with each read."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.cluster, self.random = recorder, recorder.cluster, recorder.random
        self.height = self.log_height = self.book_generation = 0
        self.ack_count = self.transaction_count = 0

    def sign_value(self, key: SigningKey, type_name: str, value: Struct) -> bytes:
        payload = encode_value(type_name, value)
        message = create_message(SIGNATURE_DOMAINS[type_name], self.cluster.chain_id, payload)
        return key.sign(message).signature

    async def read_ledger(self) -> Struct:
        fields = {"min_height": self.height}
        ledger: Struct = await self.recorder.read_view(self.cluster.nodes, "GetLedger", fields)
        self.height = max(self.height, ledger["height"])
        return ledger

    async def read_account(self, selector: Variant) -> Struct:
        fields = {"selector": selector, "min_height": self.height}
        view = await self.recorder.read_view(self.cluster.nodes, "GetAccount", fields)
        self.height = max(self.height, view["height"])
        account: Struct = view["account"]
        return account

    def list_active_matchers(self) -> list[Node]:
        statuses, matchers = self.recorder.statuses, self.cluster.matchers
        return [node for node in matchers if statuses.get(node, {}).get("accepts_requests")]

    async def send_request_copies(self, signed: Struct, copy_count: int) -> list[Variant]:
        """Send one request to several matchers at once, and return their results."""
        nodes = self.list_active_matchers()
        if not nodes or self.random.random() < 0.05:
            nodes = self.cluster.matchers
        nodes = self.random.sample(nodes, min(copy_count, len(nodes)))
        calls = [self.recorder.send_query(node, "SubmitRequest", signed) for node in nodes]
        responses = await asyncio.gather(*calls)
        return [response.value for response in responses if response.name == "Request"]

    def sign_request(
        self,
        account: Account,
        actions: list[Variant],
        expires_at: int = 0,
        key: SigningKey | None = None,
    ) -> Struct:
        key = key or account.key
        self.book_generation = max(self.book_generation, self.recorder.get_book_generation())
        request = {
            "book_generation": self.book_generation,
            "account": account.account_id,
            "public_key": bytes(key.verify_key),
            "request_id": next(account.request_ids),
            "expires_at": expires_at
            or get_time_us() + self.random.choice(REQUEST_LIFETIMES_S) * SECOND_US,
            "actions": actions,
        }
        return {"request": request, "signature": self.sign_value(key, "Request", request)}

    async def submit_request(self, account: Account, actions: list[Variant]) -> Struct:
        """Retry a new request until it gets a final answer, and return the SignedRequest."""
        signed = self.sign_request(account, actions)
        while True:
            results = await self.send_request_copies(signed, self.random.choice((1, 1, 1, 2, 3)))
            if acks := [result.value for result in results if result.name == "Ok"]:
                self.ack_count += 1
                self.log_height = max(self.log_height, acks[0]["log_height"])
                return signed
            if any(result.value.name in ("Expired", "OutcomeUnknown") for result in results):
                return signed
            await asyncio.sleep(RETRY_DELAY_S)

    async def submit_transaction(self, transaction: Variant) -> None:
        """Retry a transaction until its sequence or its idempotency key is consumed."""
        while True:
            node = self.recorder.choose_node(self.cluster.validators)
            response = await self.recorder.send_query(node, "SubmitTransaction", transaction)
            if response.name == "Transaction":
                height, outcome = response.value["height"], response.value["outcome"]
                error_name = outcome.value.name if outcome.name == "Err" else None
                is_repeated = error_name in ("SequenceUsed", "AlreadyExecuted")
                if is_repeated or (height and error_name != "SequenceAhead"):
                    self.height = max(self.height, height or 0)
                    self.transaction_count += 1
                    return
            await asyncio.sleep(RETRY_DELAY_S)

    async def submit_operations(self, account: Account, *operations: Variant) -> None:
        """Race operations that share one nonce, so that exactly one of them can execute."""
        calls = []
        for operation in operations:
            command: Struct = {"account": account.account_id, "nonce": account.next_nonce}
            command["operation"] = operation
            fields = {"command": command, "owner_key": bytes(account.key.verify_key)}
            fields["signature"] = self.sign_value(account.key, "OwnerCommand", command)
            calls.append(self.submit_transaction(Variant("Owner", fields)))
        account.next_nonce += 1
        await asyncio.gather(*calls)

    async def submit_deposit(self, issuer: SigningKey, deposit: Struct) -> None:
        fields: Struct = {"deposit": deposit, "issuer_key": bytes(issuer.verify_key)}
        fields["signature"] = self.sign_value(issuer, "Deposit", deposit)
        await self.submit_transaction(Variant("Deposit", fields))

    async def submit_proposal(self, nonce: int, name: str, value: Any) -> None:
        proposal = {"nonce": nonce, "operation": Variant(name, value)}
        approvals = [
            {
                "public_key": bytes(key.verify_key),
                "signature": self.sign_value(key, "GovernanceProposal", proposal),
            }
            for key in self.cluster.read_governance_keys()
        ]
        fields = {"proposal": proposal, "approvals": approvals}
        await self.submit_transaction(Variant("Governance", fields))
