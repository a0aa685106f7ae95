"""Decides whether a transaction with another's sequence or idempotency key is the same payment."""

from .destinations import KeySalt, NonceSalt, Salt, compute_commitment
from .signing import SigningKey
from .transactions import (
    KeyedOwnerOperation,
    SignedKeyedCommand,
    Transaction,
    Withdraw,
    WithdrawEncrypted,
    get_plain_operation,
    get_sequence,
    get_signer_key,
    get_terms,
    remove_deadline,
)


def compare_terms(
    own: Transaction,
    executed: Transaction,
    key: SigningKey | None,
    chain_id: bytes,
    ignore_deadline: bool,
) -> bool | None:
    """Ignores the form, the expiry and the signer. `key` is the signer of `own`, if it is known.

    Returns `None` for equal amounts with destinations that cannot be compared.
    """
    own_terms, terms = get_terms(own), get_terms(executed)
    if not (isinstance(own_terms, KeyedOwnerOperation) and isinstance(terms, KeyedOwnerOperation)):
        return own_terms == terms
    if own_terms.account != terms.account:
        return False
    requested, operation = get_plain_operation(own_terms.operation), terms.operation
    if not (
        isinstance(requested, Withdraw | WithdrawEncrypted)
        and isinstance(operation, Withdraw | WithdrawEncrypted)
    ):
        if ignore_deadline:
            return remove_deadline(requested) == remove_deadline(operation)
        return requested == operation
    if (requested.asset, requested.amount) != (operation.asset, operation.amount):
        return False
    if isinstance(operation, Withdraw):
        return requested == operation if isinstance(requested, Withdraw) else None
    # A signer that cannot compute a commitment writes zeros.
    commitments = [
        it.get_commitment() for it in (requested, operation) if isinstance(it, WithdrawEncrypted)
    ]
    if get_signer_key(own) != get_signer_key(executed) or not all(map(any, commitments)):
        return None
    salt = _get_salt(executed)
    if isinstance(own_terms.operation, WithdrawEncrypted) and _get_salt(own) == salt:
        return own_terms.operation.get_commitment() == operation.get_commitment()
    if isinstance(requested, Withdraw) and key:
        commitment = compute_commitment(key, chain_id, terms.account, requested, salt)
        return commitment == operation.get_commitment()
    return None


def _get_salt(transaction: Transaction) -> Salt:
    if isinstance(transaction, SignedKeyedCommand):
        return KeySalt(transaction.command.idempotency_key)
    return NonceSalt(get_sequence(transaction) or 0)
