"""The services of the Compose file, each in a network namespace instead of a container."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from harness import wait_until

CONTAINER_DIRECTORY = Path(__file__).parents[2] / "deploy/container"
SERVICES = yaml.safe_load((CONTAINER_DIRECTORY / "compose.yaml").read_text())["services"]
NODES = [name for name in SERVICES if name != "init"]


class Compose:
    """`volume` is the working directory of each service, as in the image."""

    def __init__(self, directory):
        self.volume, self.processes, self.holders = directory / "volume", {}, {}
        self.volume.mkdir()
        programs, hosts = directory / "bin", directory / "hosts"
        programs.mkdir()
        (programs / "bexley").symlink_to(os.environ["BEXLEY"])
        (programs / "init-network").symlink_to(CONTAINER_DIRECTORY / "init-network")
        self.environment = {"PATH": f"{programs}:{os.environ['PATH']}", "HOME": str(directory)}
        addresses = {name: f"192.0.2.{index}" for index, name in enumerate(SERVICES, 1)}
        hosts.write_text("".join(f"{address} {name}\n" for name, address in addresses.items()))
        setup = f"mount --bind {hosts} /etc/hosts && ip link set lo up && echo && exec cat"
        for name in ["bridge", *SERVICES]:
            command = ["unshare", "--net", "--mount", "sh", "-c", setup]
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert holder.stdout.readline()
            self.holders[name] = holder
        self.run_script("bridge", "ip link add br0 up type bridge")
        for name, address in addresses.items():
            link = f"{name} up master br0 type veth peer eth0 netns {self.holders[name].pid}"
            self.run_script("bridge", f"ip link add {link}")
            self.run_script(name, f"ip address add {address}/24 dev eth0 && ip link set eth0 up")

    def spawn_command(self, name, command, **options):
        target = [f"--target={self.holders[name].pid}", "--net", "--mount", f"--wdns={self.volume}"]
        environment = self.environment | SERVICES["init"]["environment"]
        return subprocess.Popen(["nsenter", *target, *command], env=environment, **options)

    def run_script(self, name, script):
        process = self.spawn_command(name, ["sh", "-c", script], stdout=subprocess.PIPE)
        output, _ = process.communicate()
        assert process.returncode == 0, script
        return output

    def start_service(self, name):
        command = SERVICES[name].get("entrypoint", ["bexley"]) + SERVICES[name]["command"]
        self.processes[name] = self.spawn_command(name, command)
        return self.processes[name]

    def is_healthy(self, name):
        command = SERVICES[name]["healthcheck"]["test"][1:]
        output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        return self.spawn_command(name, command, **output).wait() == 0

    def start_services(self):
        assert self.start_service("init").wait() == 0
        for name in NODES:
            self.start_service(name)
        wait_until(lambda: all(map(self.is_healthy, NODES)))

    def kill_services(self):
        for process in self.processes.values():
            process.kill()
            process.wait()


@pytest.fixture
def compose(tmp_path):
    compose = Compose(tmp_path)
    yield compose
    compose.kill_services()
    for holder in compose.holders.values():
        holder.communicate()


def test_the_network_trades_across_restarts_and_recreates_no_vote_log(compose):
    place = "bexley order place --market 0 --price-ticks 100 --json"
    compose.start_services()
    compose.run_script("gateway-0", f"{place} --account 0 --side sell --quantity-lots 5")
    compose.kill_services()

    data_directory = compose.volume / "network/nodes/validator-3/data"
    shutil.rmtree(data_directory)
    assert compose.start_service("init").wait() == 0
    assert not data_directory.exists()
    compose.start_services()
    compose.run_script("gateway-0", f"{place} --account 1 --side buy --quantity-lots 2")

    [published_port] = SERVICES["gateway-0"]["ports"]
    url = f"http://gateway-0:{published_port.rpartition(':')[2]}/v1/markets/0/trades"
    wait_until(lambda: json.loads(compose.run_script("init", f"curl -s {url}")).get("fills"))
    # A probe from another host needs no token, unlike the full status.
    probe = "curl -s -o /dev/null -w '%{http_code}' http://validator-0:7414"
    codes = [compose.run_script("init", f"{probe}/{path}") for path in ["ready", "health"]]
    assert codes == [b"200", b"401"]
