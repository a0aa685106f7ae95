# HTTP connections made a gateway exit

- **Found by:** a model, while it measured a gateway's memory.
- **Symptom:** With a hard limit of 20,000 open files, 18,500 pending calls ended the gateway with status 74: "Too many open files".
- **Cause:** Only the node's client port left descriptors to the storage. The gateway admitted 40,000 connections whatever the limit.
- **Fix:** All of a process's client connections count against the one budget.
- **Cost:** With that limit, a gateway has at most 11,808 connections. The systemd unit's limit is high enough for the defaults.
- **Test:** `http_connections_leave_half_of_a_low_descriptor_limit_to_the_gateway`.
