"""Ordinary kills, reboots and power cuts of hosts cost no gap, no full copy and no saved write.

    sudo /usr/bin/python3 -m bench.restarts

Half of the hosts have a file as their primary, and half a loop device. Owners and device numbers change too.
"""

import os
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nbd

from bench.common import Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.machine import Machine
from lab.harness.programs import MiB

SIZE = 16 * MiB
FAULTS = ("kill", "reboot", "power cut")
PAST_A_CHECKPOINT = 11.0


class Application:
    """Writes one range at a time, flushes now and then, and knows what the volume must hold."""

    def __init__(self, client: nbd.NBD, rng: random.Random) -> None:
        self.rng = rng
        self.content = bytearray(client.pread(SIZE, 0))
        self.in_flight = (0, b"")

    def write_until(self, client: nbd.NBD, deadline: float) -> None:
        flushes = self.rng.choice((0, 0.05, 1))
        with suppress(nbd.Error):
            while time.monotonic() < deadline:
                length = self.rng.choice((512, 4096, 4096, 65536))
                offset = self.rng.randrange(self.rng.choice((SIZE, SIZE // 64)) - length) // 512 * 512
                _, data = self.in_flight = offset, self.rng.randbytes(length)
                client.pwrite(data, offset)
                self.content[offset : offset + length] = data
                self.in_flight = (0, b"")
                if self.rng.random() < flushes:
                    client.flush()
                time.sleep(0.002)

    def finds_its_writes(self, client: nbd.NBD) -> bool:
        """The write that was in flight is wholly there or not at all."""
        found, (offset, data) = client.pread(SIZE, 0), self.in_flight
        if found[offset : offset + len(data)] == data:
            self.content[offset : offset + len(data)] = data
        is_right, self.content, self.in_flight = found == self.content, bytearray(found), (0, b"")
        return bool(is_right)


def strike(machine: Machine, fault: str) -> None:
    assert machine.splitter
    if fault == "kill":
        machine.splitter.kill()
    else:
        machine.shut_down() if fault == "reboot" else machine.cut_power()


def run_host(lab: Lab, number: int, faults: int, seed: int) -> Counter[str]:
    rng, group, counts = random.Random(f"{seed} {number}"), f"g{number}", Counter[str]()
    lab.create_group(group, on_overload="gap" if number % 4 >= 2 else "slow", max_stall="60s")
    with Machine(lab, f"{group}/v", SIZE, on_device=number % 2 == 1) as machine:

        def connect() -> nbd.NBD:
            assert machine.splitter
            return machine.splitter.client(machine.volume)

        machine.boot()
        lab.wait(group, "protected")
        application = Application(connect(), rng)
        for index in range(faults):
            fault = FAULTS[index] if index < len(FAULTS) else rng.choice(FAULTS)
            life = PAST_A_CHECKPOINT if index >= len(FAULTS) and rng.random() < 0.1 else rng.uniform(0, 1.5)
            writes_for = rng.choice((0, 0.2, life + 60, life + 60))
            writer = threading.Thread(
                target=application.write_until, args=(connect(), time.monotonic() + writes_for)
            )
            writer.start()
            time.sleep(life)
            if rng.random() < 0.3:
                os.chown(machine.primary if not machine.on_device else machine.file, index, index)
                counts["changes of owner"] += 1
            strike(machine, fault)
            writer.join()
            device = os.readlink(machine.primary)
            machine.start() if fault == "kill" else machine.boot(renumber=rng.random() < 0.5)
            counts[fault] += 1
            counts["new device numbers"] += os.readlink(machine.primary) != device
            counts["starts that lack a saved write"] += not application.finds_its_writes(connect())
        lab.wait(group, "protected")
        restored = (lab.restore(f"{group}@latest") / "v.img").read_bytes()
        counts["wrong restores"] += restored != application.content
        counts["gaps"] += len(lab.group(group)["gaps"])
        log = machine.folder.with_suffix(".log").read_text()
        counts["full copies after the first"] += log.count("copied in full") - 1
        counts["starts that followed the primary"] += log.count("has followed its primary")
    return counts


def run_hosts(lab: Lab, hosts: int, faults: int, seed: int) -> Scorecard:
    with ThreadPoolExecutor(hosts) as pool:
        counts = sum(
            pool.map(lambda host: run_host(lab, host, faults // hosts, seed), range(hosts)), Counter[str]()
        )
    score = Scorecard()
    for what in (*FAULTS, "changes of owner", "new device numbers", "starts that followed the primary"):
        score.add(what, counts[what])
    for what in ("gaps", "full copies after the first", "starts that lack a saved write", "wrong restores"):
        score.add_errors(what, counts[what])
    return score


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--faults", type=int, default=200)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with scratch_lab(args.scratch, journal_size="256MiB") as lab:
        return int(run_hosts(lab, args.hosts, args.faults, args.seed).missed)


if __name__ == "__main__":
    sys.exit(main())
