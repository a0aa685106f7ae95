#!/usr/bin/env python3
"""A network that is created by docs/governance.md must start after `create-member` has succeeded.

Trigger: for two of four validators, the first `create-member` fails because data_directory cannot be
created yet (a symbolic link to a volume that is absent). The operator corrects that and repeats it.
--control: the volume exists from the start.
"""

from support import IS_CONTROL, ManualNetwork, require_value, run_test, wait_until

VALIDATORS = [f"validator-{index}" for index in range(4)]
MATCHERS = [f"matcher-{index}" for index in range(4)]


class NetworkWithLateVolume(ManualNetwork):
    def create_member(self, name, epoch):
        if name in VALIDATORS[:2]:
            volume = self.root / f"volume-{name}"
            (self.root / name / "storage").symlink_to(volume)
            self.edit_config(
                name, lambda text: text.replace('data_directory = "data"', 'data_directory = "storage/data"')
            )
            if not IS_CONTROL:
                node = self.nodes[name]
                result = self.run_command(
                    "admin",
                    "create-member",
                    "--config",
                    f"{name}/config.toml",
                    "--chain-name",
                    "testnet",
                    "--peer-address",
                    node["peer_address"],
                    "--client-address",
                    node["client_address"],
                )
                require_value(result.returncode != 0, "the first create-member did not fail")
                print(f"{name}, first attempt: {result.stderr.strip()}")
            volume.mkdir()
        return super().create_member(name, epoch)


def test_repeated_create_member(network):
    network.create_network(VALIDATORS, MATCHERS)
    network.run_json("admin", "verify-genesis")
    has_vote_log = [(network.root / name / "storage/data/vote_log").exists() for name in VALIDATORS[:2]]
    print(f"every create-member succeeded; vote_log exists: {has_vote_log}")
    network.start_nodes()
    if wait_until(lambda: (network.get_metric("validator-3", "settlement_height") or 0) > 3, 60):
        return False, "the new network finalizes blocks"
    warnings = [line for line in network.read_log("validator-0").splitlines() if "INFO" not in line]
    return True, (
        f"no block after 60 s; is_voting is {[network.is_voting(name) for name in VALIDATORS]}; "
        f"validator-0 logged {len(warnings)} warnings"
    )


run_test(NetworkWithLateVolume, test_repeated_create_member)
