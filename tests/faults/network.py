"""One network namespace for each machine, connected through a router that can drop packets."""

import contextlib
import os
import subprocess
import sys

from faults import packet_delay
from support.cluster import list_tcp_sockets, run_program

CLIENT_MACHINE = "client"
ROUTER = "router"


def make_isolated_command(*command):
    """Return a command line that runs `command` in new network, mount and PID namespaces.

    Nothing in them can reach another host, and all their processes end with `command`.
    """
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    # The shell stays as process 1, which reaps orphans.
    script = 'mount -t tmpfs tmpfs /run && PATH="$PATH:/usr/sbin" "$@"; exit $?'
    options = ["--net", "--pid", "--kill-child", "--mount-proc", *user_options]
    return [
        "setpriv",
        "--pdeathsig=KILL",
        "unshare",
        *options,
        "bash",
        "-c",
        script,
        "bash",
        *map(str, command),
    ]


class Network:
    """Requires make_isolated_command. The calling process is on CLIENT_MACHINE."""

    def __init__(self, machines):
        assert os.getppid() == 1, "Network requires the namespaces of make_isolated_command"
        self.machines = [*machines, CLIENT_MACHINE]
        commands = [f"netns add {name}" for name in (ROUTER, *machines)]
        self._run_ip(CLIENT_MACHINE, [*commands, f"netns attach {CLIENT_MACHINE} {os.getpid()}"])
        commands = []
        for machine in self.machines:
            commands += [
                f"link add {machine} up type veth peer name eth0 netns {machine}",
                f"address add {self._get_gateway(machine)}/24 dev {machine}",
            ]
        self._run_ip(ROUTER, commands)
        # A reverse path filter would turn a one-way partition into a two-way one.
        script = "cd /proc/sys/net/ipv4 && echo 1 > ip_forward && echo 0 | tee conf/*/rp_filter"
        run_program(*self.get_command_prefix(ROUTER), "sh", "-c", script)
        for machine in self.machines:
            commands = [
                "link set lo up",
                "link set eth0 up",
                f"address add {self.get_address(machine)}/24 dev eth0",
            ]
            self._run_ip(machine, [*commands, f"route add default via {self._get_gateway(machine)}"])

    def get_address(self, machine):
        index = self.machines.index(machine)
        return f"10.{213 + index // 256}.{index % 256}.2"

    def get_command_prefix(self, machine):
        return [] if machine == CLIENT_MACHINE else ["nsenter", f"--net=/run/netns/{machine}"]

    @contextlib.contextmanager
    def drop_packets(self, links):
        """Silently drop the packets of each (source machine, destination machine) in `links`."""
        rules = [f"from {self.get_address(source)} to {self.get_address(target)}" for source, target in links]
        self._run_ip(ROUTER, [f"rule add {rule} blackhole" for rule in rules])
        yield
        self._run_ip(ROUTER, [f"rule delete {rule} blackhole" for rule in rules])

    def lose_packets(self, machine, loss_percent):
        """Drop random packets in both directions of the machine's link."""
        condition = f"{machine} numgen random mod 100 < {loss_percent}"
        return self._filter_packets(f"loss-{machine}", [f"iifname {condition}", f"oifname {condition}"])

    def block_tcp(self, machine, peer):
        """Drop the TCP segments from `machine` to `peer`, but not its datagrams."""
        condition = f"iifname {machine} oifname {peer} ip protocol tcp"
        return self._filter_packets(f"tcp-{machine}-{peer}", [condition])

    @contextlib.contextmanager
    def delay_packets(self, machine, delay_seconds):
        """Delay both directions of the machine's link. Only one machine can have a delay at a time."""
        address = self.get_address(machine)
        rules = ["priority 1000 iif delay lookup main"]
        rules += [f"priority 1001 {direction} {address} lookup 1" for direction in ("from", "to")]
        command = [sys.executable, packet_delay.__file__, "delay", str(delay_seconds)]
        process = subprocess.Popen([*self.get_command_prefix(ROUTER), *command], stdout=subprocess.PIPE)
        process.stdout.readline()
        commands = ["link set delay up mtu 65535 txqueuelen 10000", "route add default dev delay table 1"]
        self._run_ip(ROUTER, commands + [f"rule add {rule}" for rule in rules])
        yield
        self._run_ip(ROUTER, [f"rule delete {rule}" for rule in rules])
        process.kill()
        process.communicate()

    def limit_bandwidth(self, machine, megabits_per_second, queue_seconds=0.05):
        """Limit both directions of the machine's link."""
        options = f"tbf rate {megabits_per_second}mbit burst 256k latency {queue_seconds}s"
        self._change_queues(machine, "add", *options.split())

    @contextlib.contextmanager
    def limit_bandwidth_temporarily(self, machine, megabits_per_second, queue_seconds):
        self.limit_bandwidth(machine, megabits_per_second, queue_seconds)
        yield
        self._change_queues(machine, "delete")

    def set_mtu(self, machine, size_bytes):
        self._run_ip(ROUTER, [f"link set {machine} mtu {size_bytes}"])
        self._run_ip(machine, [f"link set eth0 mtu {size_bytes}"])

    def count_sent_bytes(self, machine):
        lines = run_program(*self.get_command_prefix(machine), "cat", "/proc/net/dev").stdout.splitlines()
        return next(int(line.split()[9]) for line in lines if "eth0:" in line)

    def list_connected_machines(self, pid):
        """Return the machines to which the process `pid` has a TCP connection."""
        hosts = {entry.remote_address[0] for entry in list_tcp_sockets(pid)}
        return [machine for machine in self.machines if self.get_address(machine) in hosts]

    @contextlib.contextmanager
    def _filter_packets(self, table_name, drop_conditions):
        rules = " ".join(f"{condition} drop;" for condition in drop_conditions)
        chain = f"chain forward {{ type filter hook forward priority 0; {rules} }}"
        run_program(*self.get_command_prefix(ROUTER), "nft", f"table ip {table_name} {{ {chain}; }}")
        yield
        run_program(*self.get_command_prefix(ROUTER), "nft", f"delete table ip {table_name}")

    def _change_queues(self, machine, action, *options):
        for namespace, device in ((ROUTER, machine), (machine, "eth0")):
            command = ["tc", "qdisc", action, "dev", device, "root", *options]
            run_program(*self.get_command_prefix(namespace), *command)

    def _get_gateway(self, machine):
        return self.get_address(machine).removesuffix("2") + "1"

    def _run_ip(self, machine, commands):
        run_program(*self.get_command_prefix(machine), "ip", "-batch", "-", input="\n".join(commands))
