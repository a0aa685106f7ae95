#!/usr/bin/env python3
"""A gateway retries the order of a half-open stream, which executes after the cancel-all that followed its resend."""

from resent_order import INIT_ARGUMENTS, check_resent_order
from support import run_scenario

run_scenario(lambda cluster: check_resent_order(cluster, is_half_open=True), INIT_ARGUMENTS)
