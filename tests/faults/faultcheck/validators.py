"""The validator set of each epoch, by the handover rules of docs/protocol.md."""

from .codec import Struct


def apply_change(members: list[Struct], change: Struct) -> list[Struct]:
    """Return the members of the epoch that the ValidatorChange starts."""
    members = list(members)
    indexes = {member["node_key"]: index for index, member in enumerate(members)}
    free_indexes = sorted(indexes[node_key] for node_key in change["removed"])
    for member in change["added"]:
        if member["node_key"] in indexes:
            members[indexes[member["node_key"]]] = member
        elif free_indexes:
            members[free_indexes.pop(0)] = member
        else:
            members.append(member)
    for index in reversed(free_indexes):
        members[index] = members[-1]
        members.pop()
    return members
