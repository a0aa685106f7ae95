#!/usr/bin/env python3
"""A trading key that expires during a failover lets its holder block the owner's cancels at a gateway."""

from key_invalidation import check_key_invalidation
from support import run_scenario

run_scenario(lambda cluster: check_key_invalidation(cluster, is_revoked=False))
