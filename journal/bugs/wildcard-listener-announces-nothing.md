# A moved node that listened on 0.0.0.0 announced no address

- **Found by:** a model's review of [address records](../address-records.md).
- **Symptom:** Without `public_peer_address`, such a node kept its listed host, so two of them never met.
- **Cause:** The node derived its address from the socket alone.
- **Fix:** It lists its interfaces at the start. If none has the listed IP address, it announces the one with the longest common prefix.
  Both must be public, or in one private range: otherwise every node behind a cloud's NAT would announce an unreachable address. A
  listed DNS name stays, because its owner can update it.
- **Cost:** Behind a NAT within one private range that drops packets to the announced address, a restart of all nodes took 11 s instead
  of 1.5 s in a model tester's two runs. A node behind a proxy in its own address range now announces itself, unless the two settings name the proxy. Peers and
  clients still try the listed address too.
- **Test:** `a_node_with_wildcard_sockets_announces_a_new_host`, `takes_the_nearest_interface_address_in_the_scope_of_the_listed_host`.
