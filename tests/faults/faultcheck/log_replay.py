"""Applies the recorded order log to the model of the history's workload."""

from collections.abc import Iterator

from .chain import get_content, list_chain
from .feature_model import FeatureModel
from .history import History, cache_in_history
from .matching_model import MatchingModel


def create_model(history: History) -> MatchingModel:
    return FeatureModel(history) if history.setup["feature_markets"] else MatchingModel(history)


def replay_order_log(history: History, model: MatchingModel) -> Iterator[int]:
    """Apply each recorded log block to model, and yield its height."""
    for block in list_chain(history, "OrderLog"):
        if get_content(block)["settlement_height"] in model.ledger_states:
            model.apply_block(block)
            yield model.height


@cache_in_history
def compute_final_model(history: History) -> MatchingModel:
    model = create_model(history)
    list(replay_order_log(history, model))
    return model
