"""The faults. Each undoes itself. `down` notes what is really out of order, for judging `status`."""

import concurrent.futures
import contextlib
import glob
import os
import shutil
import signal
import subprocess
import threading
import time

import nbd

from admin import images_in
from estate import HANG, say
from judge import SECTOR, Op, sums

RARE = (
    "loss_",
    "site_",
    "time_",
    "damage_",
    "two_",
)  # These excuse gaps or refusals, so only `--only` and `--also` deal them.


RESET = "reject with tcp reset"
OWN_DISK = ("_disk_hangs", "_disk_full")  # These need `--power`.


class Faults:
    def __init__(self, estate, draw, operator, longest):
        self.holds = [seconds for seconds in (0.05, 0.4, 1.2, 2.5, 4, 7, 7, 20) if seconds <= longest]
        self.e, self.draw, self.operator, self.claimed, self.edges = estate, draw, operator, [], []

    def hold(self):
        time.sleep(self.draw.choice(self.holds))

    def copies(self):
        """The nodes of some group, its leader first."""
        groups = [
            g
            for g in self.e.varve("status")[1].get("groups", [])
            if g["leader"] and set(g["journal_nodes"]) <= set(self.e.nodes)
        ]
        if not groups:
            return None, self.draw.sample(self.e.nodes, 2)
        group = self.draw.choice(groups)
        return group["name"], [group["leader"]] + [n for n in group["journal_nodes"] if n != group["leader"]]

    def node(self):
        return self.draw.choice(self.copies()[1][:2])

    @contextlib.contextmanager
    def down(self, how, *names):
        began = time.time_ns()
        say("   ", how, *names)
        yield
        self.e.note("down", how=how, names=names, began=began)
        self.edges += [began, time.time_ns()]

    def killed(self, *names, number=signal.SIGKILL, meanwhile=None):
        self.e.stop(*names, number=number)
        with self.down("killed" if number == signal.SIGKILL else "stopped", *names):
            (meanwhile or self.hold)()
        self.e.start(*names)

    def paused(self, *names):
        self.e.send(signal.SIGSTOP, *names)
        with self.down("paused", *names):
            self.hold()
        self.e.send(signal.SIGCONT, *names)

    def cut(self, how, name, others, out=True, back=True, hold=None):
        with self.e.cut(
            [(name, o) for o in others if out and o != name]
            + [(o, name) for o in others if back and o != name]
        ), self.down(how, name):
            (hold or self.hold)()

    def stutters(self, name):
        with self.down("stuttering", name):
            for _ in range(self.draw.randint(3, 12)):
                self.e.send(signal.SIGSTOP, name)
                time.sleep(self.draw.choice((0.1, 0.4, 0.8, 1.2, 2.1)))
                self.e.send(signal.SIGCONT, name)
                time.sleep(self.draw.choice((0.003, 0.02, 0.2)))

    def bad_link(self, name, others):
        """It loses packets, or its connections are reset again and again."""
        ways = [way for other in others if other != name for way in ((name, other), (other, name))]
        share, fate = self.draw.choice(((5, "drop"), (25, "drop"), (1, RESET), (10, RESET)))
        with self.e.cut(ways, f"numgen random mod 100 < {share} {fate}"), self.down("bad link", name):
            self.hold()
            self.hold()

    def hung_disk(self, name):
        with self.e.frozen(name), self.down("hung", name):
            self.hold()

    def full_disk(self, name):
        with self.e.filled(name), self.down("full", name):
            self.hold()

    def whole(self):
        """A disk is lost only while every write has all its copies, so that no gap is excused."""
        for _ in range(60):
            groups = self.e.varve("status")[1].get("groups", [])
            if groups and not any(
                g["degraded"] or not g["leader"] or g["state"] == "in-doubt" for g in groups
            ):
                return True
            time.sleep(1)

    def other_disk(self, name, old):
        disk, copy = os.path.realpath(self.e.parts[name]["data_dir"]), self.e.dir / f"old-{name}"
        if old:
            self.e.send(signal.SIGSTOP, name)
            subprocess.run(["cp", "-a", "--sparse=always", disk, copy], check=True)
            self.e.send(signal.SIGCONT, name)
            time.sleep(self.draw.uniform(1, 6))
        safe = self.whole()

        def swap():
            self.hold()
            if safe:
                shutil.rmtree(disk)
                subprocess.run(
                    ["cp", "-a", "--sparse=always", copy, disk] if old else ["mkdir", "-m", "700", disk],
                    check=True,
                )
                self.e.sync(name)

        self.killed(name, meanwhile=swap)
        shutil.rmtree(copy, ignore_errors=True)
        self.whole()

    # Nodes
    def node_killed(self):
        self.killed(self.node())

    def node_stopped(self):
        self.killed(self.node(), number=signal.SIGTERM)

    def node_paused(self):
        self.paused(self.node())

    def node_stutters(self):
        self.stutters(self.node())

    def node_bad_link(self):
        self.bad_link(self.node(), self.e.gids)

    def node_disk_hangs(self):
        self.hung_disk(self.node())

    def node_disk_full(self):
        self.full_disk(self.node())

    def node_wiped(self):
        self.other_disk(self.node(), False)

    def node_old_disk(self):
        self.other_disk(self.node(), True)

    def node_cut(self):
        self.cut("cut", self.node(), self.e.gids)

    def node_cut_one_way(self):
        self.cut("half cut", self.node(), self.e.gids, *self.draw.choice(((True, False), (False, True))))

    def node_cut_from_etcd(self):
        self.cut("no etcd", self.node(), self.e.etcd)

    def node_cut_from_nodes(self):
        self.cut("no peers", self.node(), self.e.nodes)

    def node_cut_from_hosts(self):
        self.cut("no hosts", self.node(), self.e.hosts)

    def node_cut_from_store(self):
        self.cut("no store", self.node(), ["store"])

    def nodes_two_killed(self):
        self.killed(*self.copies()[1][:2])

    def nodes_two_paused(self):
        self.paused(*self.copies()[1][:2])

    def nodes_all_killed(self):
        self.killed(*self.e.nodes)

    def nodes_all_but_one_killed(self):
        self.killed(*self.draw.sample(self.e.nodes, len(self.e.nodes) - 1))

    def nodes_all_but_one_paused(self):
        self.paused(*self.draw.sample(self.e.nodes, len(self.e.nodes) - 1))

    def node_long_without_store(self):
        self.cut("no store", self.node(), ["store"], hold=lambda: time.sleep(35))

    def node_long_without_etcd(self):
        self.cut("no etcd", self.node(), self.e.etcd, hold=lambda: time.sleep(35))

    def nodes_restarted_in_turn(self):
        for node in self.draw.sample(self.e.nodes, len(self.e.nodes)):
            self.killed(node, number=signal.SIGTERM, meanwhile=lambda: None)
            self.whole()

    def node_added_and_removed(self):
        node, (group, nodes) = self.e.add_node(), self.copies()
        if group:
            self.e.varve("group", "move", group, *self.draw.sample([node] + nodes[1:], len(nodes)))
        self.hold()
        pid = self.e.pids.pop(node)
        if self.draw.random() < 0.4 and self.whole():
            os.kill(pid, signal.SIGKILL)
        while self.e.varve("node", "remove", node, "--yes", "--timeout", "60s")[0] == 3:
            time.sleep(1)
        time.sleep(1)
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self.e.parts[node]["data_dir"], ignore_errors=True)

    def node_disk_rots(self):
        """Bytes change all over one node's disk, while it is down or under it."""
        node = self.node()

        def rot():
            for path in glob.glob(f"{self.e.parts[node]['data_dir']}/*/*"):
                with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                    for _ in range(
                        self.draw.choice((0, 1, 6)) if path.endswith((".segment", "cache", "uploads")) else 0
                    ):
                        os.pwrite(
                            file.fileno(), os.urandom(16), self.draw.randrange(os.path.getsize(path) - 16)
                        )

        if self.whole():
            self.killed(node, meanwhile=rot) if self.draw.random() < 0.5 else rot()
            for group in self.operator.groups:
                self.e.varve("wait", group, "--shipped", "--timeout", "60s")

    def nodes_leaders_in_turn(self):
        for _ in range(4):
            self.killed(self.copies()[1][0], meanwhile=lambda: time.sleep(self.draw.random()))

    def node_moved_onto_after_cut(self):
        group, nodes = self.copies()
        target = self.draw.choice(self.e.nodes)
        self.cut(
            "half cut",
            target,
            self.e.gids,
            *self.draw.choice(((True, False), (False, True), (True, True))),
            hold=lambda: time.sleep(self.draw.uniform(2, 9)),
        )
        if group:
            self.e.varve(
                "group",
                "move",
                group,
                *self.draw.sample([target] + [n for n in nodes if n != target][: len(nodes) - 1], len(nodes)),
            )

    def node_drained(self):
        node = self.node()
        self.e.varve("node", "drain", node, "--timeout", "40s")
        while self.e.varve("node", "add", node)[0] == 3:
            time.sleep(1)

    # etcd
    def etcd_killed(self):
        self.killed(self.draw.choice(self.e.etcd))

    def etcd_paused(self):
        self.paused(self.draw.choice(self.e.etcd))

    def etcd_cut(self):
        self.cut("cut", self.draw.choice(self.e.etcd), self.e.gids)

    def etcd_two_killed(self):
        self.killed(*self.draw.sample(self.e.etcd, 2))

    def etcd_all_paused(self):
        self.paused(*self.e.etcd)

    def etcd_wiped(self):
        self.other_disk(self.draw.choice(self.e.etcd), False)

    def etcd_old_disk(self):
        self.other_disk(self.draw.choice(self.e.etcd), True)

    # Clocks
    def stepped(self, seconds, *names):
        began = time.time_ns()
        say("    clock", seconds, *names)
        self.e.step(seconds, *names)
        self.hold()
        time.sleep(2)
        self.e.step(0, *names)
        self.e.note("clock", names=names, seconds=seconds, began=began, all=len(names) > 1)

    def jump(self):
        return self.draw.choice((-1, 1)) * self.draw.choice((0.1, 3, 40, 7200, 400 * 86400))

    def clock_of_a_node(self):
        self.stepped(self.jump(), self.node())

    def clock_of_a_host(self):
        self.stepped(self.jump(), self.host())

    def time_of_all_nodes(self):
        self.stepped(self.draw.choice((-20, -4, 4, 12)), *self.e.nodes)

    # The store
    def store_killed(self):
        self.killed("store")

    def store_paused(self):
        self.paused("store")

    def store_cut_from_nodes(self):
        self.cut("cut", "store", self.e.nodes)

    def store_set(self, how, option, value, usual, hold=None):
        self.e.lab("store", option, value)
        with self.down(how, "store"):
            (hold or self.hold)()
        self.e.lab("store", option, usual)

    def store_outage(self):
        self.store_set("failing", "--store-errors", 1, 0.01)

    def store_quirks(self):
        self.store_set("odd", "--store-quirks", 0.3, 0.02, lambda: time.sleep(12))

    def store_thin(self):
        self.store_set("thin", "--store-bandwidth", "1MB/s", "400MB/s", lambda: time.sleep(15))

    def store_long_outage(self):
        self.cut("cut", "store", self.e.nodes, hold=lambda: time.sleep(45))

    # The upkeep node
    def upkeep_killed(self):
        self.killed("upkeep")

    def upkeep_paused(self):
        self.paused("upkeep")

    # Hosts
    def host(self):
        return self.draw.choice(self.e.hosts)

    def host_killed(self):
        self.killed(self.host())

    def host_stopped(self):
        self.killed(self.host(), number=signal.SIGTERM)

    def host_paused(self):
        self.paused(self.host())

    def host_stutters(self):
        self.stutters(self.host())

    def host_bad_link(self):
        self.bad_link(self.host(), self.e.nodes)

    def host_disk_hangs(self):
        self.hung_disk(self.host())

    def host_disk_full(self):
        self.full_disk(self.host())

    def host_pair_killed(self):
        self.killed(*self.draw.sample(self.e.hosts, 2))

    def host_cut(self):
        self.cut("cut", self.host(), self.e.nodes)

    def host_killed_alone(self):
        """A splitter of a `gap` group dies or is stopped while it cannot reach the cluster, and starts
        again without it."""
        host = self.draw.choice([x.host for x in self.e.exports if x.group == "gappy"])

        def meanwhile():
            time.sleep(self.draw.uniform(0.5, 4))
            self.killed(
                host,
                number=self.draw.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)),
                meanwhile=lambda: time.sleep(0.2),
            )
            time.sleep(self.draw.uniform(0, 12))

        self.cut("cut", host, self.e.nodes, hold=meanwhile)

    def host_started_alone(self):
        host = self.draw.choice([x.host for x in self.e.exports if x.group == "gappy"])
        self.e.stop(host, number=signal.SIGTERM)
        self.e.note("down", how="stopped", names=[host], began=time.time_ns())
        self.cut(
            "cut", host, self.e.nodes, hold=lambda: (self.e.start(host), time.sleep(self.draw.uniform(4, 14)))
        )

    def bypass(self, host, cut):
        code, answer, began, _ = self.e.varve("bypass", "--state", self.e.dir / host / "state", "--yes")
        self.e.note(
            "bypass",
            host=host,
            code=code,
            began=began,
            cut=cut,
            outcomes={g["group"]: g["outcome"] for g in answer.get("groups", [])},
        )

    def bypassed(self, then, host=None):
        def meanwhile():
            time.sleep(self.draw.choice((0, 0.3, 3)))
            self.bypass(host, True)
            time.sleep(self.draw.choice((0, 0.3, 2, 6)))
            then(host)

        self.cut("cut", host := host or self.host(), self.e.nodes, hold=meanwhile)

    def host_bypassed(self):
        self.bypassed(lambda host: self.hold())

    def host_bypassed_for_nothing(self):
        self.bypass(self.host(), False)

    def host_bypassed_and_replaced(self):
        self.bypassed(lambda host: (self.replace(host), self.hold()))

    def host_bypassed_twice(self):
        host = self.host()
        for _ in range(2):
            self.bypassed(lambda host: None, host)
            time.sleep(self.draw.choice((0.05, 0.5, 2)))

    def host_bypassed_and_restarted(self):
        self.bypassed(
            lambda host: (
                self.killed(
                    host,
                    number=self.draw.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)),
                    meanwhile=lambda: None,
                ),
                self.hold(),
            )
        )

    def host_bypassed_and_killed_on_return(self):
        hosts = []
        self.bypassed(hosts.append)
        time.sleep(self.draw.uniform(0, 2.5))
        self.killed(*hosts)

    def new_disks(self, fill):
        """A group's disks are lost. Its application goes on from some point, on restored disks or on empty
        ones that are filled."""
        group, folder = self.draw.choice(("anew", "twin")), self.e.dir / "restored"
        exports = [export for export in self.e.exports if export.group == group]
        if (
            self.operator.idle(exports)
            and not self.e.varve("wait", group, "--protected", "--timeout", "20s")[0]
        ):
            point = self.draw.choice([t for g, t in self.operator.times if g == group][-8:] + ["latest"] * 4)
            result = self.e.varve("restore", f"{group}@{point}", "--to", folder, "--cache", "128MiB")
            images = images_in(folder)
            self.operator.seen(group, point, False, None, None, "restore", False, *result, images)
            claim = not result[0] and result[1]["protect"]["arguments"][:2]
            # A state directory uses each claim once.
            if claim and claim not in self.claimed and len(images) == len(exports):
                self.claimed.append(claim)
                thin = threading.Thread(
                    target=self.store_thin
                )  # so that what follows meets a fill or a check
                self.draw.random() < 0.5 and thin.start()
                self.change_disks(exports, folder, claim + ["--fill"] * fill)
                for _ in range(self.draw.choice((0, 1, 2, 3))):
                    time.sleep(self.draw.uniform(0.1, 1.5))
                    self.disturb(export := self.draw.choice(exports))
                    self.answers(export)
                thin.ident and thin.join()
        for export in exports:
            export.hold.value = 0
        shutil.rmtree(folder, ignore_errors=True)

    def change_disks(self, exports, folder, options):
        """All old splitters end first. The new ones start one after another."""
        hosts, began, images = sorted({x.host for x in exports}), time.time_ns(), images_in(folder)
        say("    new disks", *options)

        def go_on(host, delay):
            time.sleep(delay)
            self.e.start(host)
            for export in (x for x in exports if x.host == host):
                self.answers(export) or self.e.note("stuck", name=f"{export.name} is not served: {options}")
            for export in (x for x in exports if x.host == host):
                image = images[export.name.split("/")[1]]
                op = Op("rollback", 0, len(image), image, began, time.time_ns(), together=began)
                self.e.note("op", name=export.name, op=op)
                export.hold.value = 0

        self.e.stop(*hosts, number=(number := self.draw.choice((signal.SIGTERM, signal.SIGKILL))))
        with self.down("killed" if number == signal.SIGKILL else "stopped", *hosts):
            for export in exports:
                self.e.primary(export).unlink()
                if "--fill" not in options:
                    shutil.copyfile(folder / f"{export.name.split('/')[1]}.img", self.e.primary(export))
                self.e.claims[export.host] = options
            self.e.sync(*hosts)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(go_on, hosts, [self.draw.choice((0, 0, 1, 4)) for _ in hosts]))
        self.e.note("new disks", group=exports[0].group, began=began, fill="--fill" in options)

    def disturb(self, export):
        luck = self.draw.random()
        if luck < 0.55:
            number = signal.SIGKILL if luck < 0.45 else signal.SIGTERM
            self.killed(export.host, number=number, meanwhile=lambda: None)
        elif luck < 0.75:
            self.replace(export.host)
        else:
            self.bypassed(lambda host: time.sleep(self.draw.random() * 3), export.host)

    def answers(self, export):
        deadline = time.monotonic() + HANG
        while time.monotonic() < deadline:
            with contextlib.suppress(nbd.Error):
                (handle := nbd.NBD()).aio_connect_uri(
                    f"nbd+unix:///{export.name}?socket={self.e.dir}/{export.host}.sock"
                )
                while handle.aio_is_connecting() and time.monotonic() < deadline:
                    handle.poll(100)
                if handle.aio_is_ready():
                    handle.shutdown()
                    return True
            time.sleep(0.05)

    def host_fills_disks(self):
        self.new_disks(True)

    def host_restores_disks(self):
        self.new_disks(False)

    def host_given_up(self):
        """It is dead, so the unproven moments must still have every acknowledged write."""
        host = self.host()
        self.killed(
            host,
            meanwhile=lambda: (
                time.sleep(2),
                self.e.varve("give-up", host, "--yes", "--timeout", "10s"),
                self.hold(),
            ),
        )

    def host_killed_again_and_again(self):
        host = self.host()
        for _ in range(4):
            self.killed(host, meanwhile=lambda: None)
            time.sleep(self.draw.choice((0.05, 0.2, 0.5, 2.5)))

    def replace(self, host, dies=False):
        """Returns whether the new splitter serves. If it DIES it is killed in the midst, which may end the
        old one too."""
        if not self.e.pids.pop(host, None):
            return False
        began, old, new = time.time_ns(), self.e.splitters[host], self.e.protect(host, "--replace")
        end = began + (self.draw.uniform(0.02, 0.5) if dies else 120) * 1e9
        while old.poll() is None and new.poll() is None and time.time_ns() < end:
            time.sleep(0.005)
        dies or self.e.note("replace", host=host, began=began, old=old.poll(), new=new.poll())
        if old.poll() is None and new.poll() is None:
            new.kill()
            new.wait()
            time.sleep(3)
        self.e.splitters[host] = new if new.poll() is None else old
        self.e.pids[host] = self.e.splitters[host].pid
        if dies and self.e.splitters[host].poll() is not None:
            say("    both splitters have ended", host, old.returncode, new.returncode)
            self.killed(host, meanwhile=lambda: None)
        return self.e.splitters[host] is new

    def host_replaced(self):
        host = self.host()
        for _ in range(3):
            self.replace(host)
            time.sleep(self.draw.random() * 2)

    def host_replacement_dies(self):
        host = self.host()
        for _ in range(3):
            self.replace(host, dies=True)
            time.sleep(self.draw.random() * 2)

    def host_cloned(self):
        """A copy of a running host starts beside it. It must serve none of the volumes."""
        host, clone = self.host(), self.e.dir / "clone"
        if subprocess.run(["cp", "-a", self.e.dir / host, clone], capture_output=True).returncode == 0:
            volumes = [
                f"{x.name}={clone / self.e.primary(x).name}"
                for x in self.e.exports
                if x.host == host and x.listed and not x.group.startswith(("gappy", "brief"))
            ]
            self.e.note("clone", host=host, **self.e.run_clone(host, clone, volumes))
        shutil.rmtree(clone, ignore_errors=True)

    def relist(self, host):
        """Makes the splitter take up its new list of volumes."""
        if self.draw.random() < 0.25 or not (self.replace(host) or self.replace(host)):
            self.killed(host, number=signal.SIGTERM, meanwhile=lambda: None)

    def until_done(self, *words):
        for _ in range(60):
            if (result := self.e.varve(*words))[0] != 3:
                break
            time.sleep(1)
        return result

    def spare(self, listed):
        return self.draw.choice([x for x in self.e.exports if x.spare and x.listed == listed] or [None])

    def host_adds_volume(self):
        if export := self.spare(False):
            began, export.listed = time.time_ns(), True
            self.e.more[export.host] = ["--copy-rate", self.draw.choice(("500KB/s", "2MB/s", "200MB/s"))]
            say("    adds", export.name, export.host)
            self.relist(export.host)
            self.e.note("added", name=export.name, began=began)
            export.hold.value = 0

    def host_retires_volume(self):
        """Its clients go on for a while, and none of their requests may fail."""
        if (export := self.spare(True)) and self.is_served(export):
            began = time.time_ns()
            say("    retires", export.name, export.host)
            self.e.note("retiring", name=export.name)
            code, answer, _, _ = self.until_done("volume", "retire", export.name, "--yes")
            if not code or "has no volume" in answer["error"]:
                self.e.note("retired", name=export.name, began=began)
                time.sleep(self.draw.uniform(0, 4))
                self.operator.idle([export])
                export.listed = False
                self.relist(export.host)

    def is_served(self, export):
        began = time.time_ns()
        while export.answered.value < began and time.time_ns() < began + 30e9:
            time.sleep(0.1)
        return export.answered.value >= began

    def host_gives_volume_away(self):
        """The application moves to another host, with a copy of its disk."""
        if (export := self.spare(True)) and self.is_served(export):
            if self.operator.idle([export]):
                old, new, path = (
                    export.host,
                    self.draw.choice([h for h in self.e.hosts if h != export.host]),
                    self.e.primary(export),
                )
                say("    moves", export.name, old, new)
                began, export.listed = time.time_ns(), False
                self.relist(old)
                if self.until_done("volume", "move", export.name, new, "--yes")[0] == 0:
                    export.place.value = int(new[1:])
                    self.e.primary(export).unlink(missing_ok=True)
                    shutil.copyfile(path, self.e.primary(export))
                    self.e.sync()
                    self.e.note("moved", name=export.name, host=new)
                export.listed = True
                self.relist(export.host)
                self.e.note("upset", group=export.group, began=began)
            export.hold.value = 0

    def host_primary_written(self):
        """Another program writes a primary, while the splitter runs or after a clean stop."""
        export = self.draw.choice(
            [x for x in self.e.exports if x.group == "life" and x.listed and x.style == "mixed"]
        )
        first, data, stopped = (
            self.draw.randrange(export.size // SECTOR - 8),
            os.urandom(8 * SECTOR),
            self.draw.random() < 0.5,
        )

        def write():
            sent = time.time_ns()
            with open(export.device or self.e.primary(export), "r+b") as file:
                os.pwrite(file.fileno(), data, first * SECTOR)
                os.fsync(file.fileno())
            return sent

        if self.is_served(export) and self.operator.idle([export]):
            began = time.time_ns()
            stopped and self.e.stop(export.host, number=signal.SIGTERM)
            with self.down("stopped", *[export.host] * stopped):
                sent = write()
            stopped and self.e.start(export.host)
            time.sleep(1)
            export.hold.value = 0
            self.is_served(export)
            self.e.note("op", name=export.name, op=Op("write", first, 8, sums(data), sent, time.time_ns()))
            self.e.note("upset", group=export.group, began=began)
        export.hold.value = 0

    def host_primary_goes_back(self):
        """While its splitter is down, a primary is overwritten with an earlier copy of itself."""
        export = next(x for x in self.e.exports if x.name == "life/a")
        path = export.device or self.e.primary(export)
        with open(path, "rb") as file:
            old = file.read()
        time.sleep(3)

        def revert():
            time.sleep(self.draw.choice((0, 4)))
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), old, 0)
                os.fsync(file.fileno())

        if self.is_served(export) and self.operator.idle([export]):
            time.sleep(1)
            began = time.time_ns()
            self.killed(
                export.host, number=self.draw.choice((signal.SIGTERM, signal.SIGKILL)), meanwhile=revert
            )
            self.answers(export)
            op = Op("rollback", 0, len(old) // SECTOR, sums(old), began, time.time_ns())
            self.e.note("op", name=export.name, op=op)
            self.e.note("upset", group=export.group, began=began)
        export.hold.value = 0

    def loss_of_a_hosts_state(self):
        self.e.claims[host := self.host()] = []  # a new state directory would take them for a new order
        self.killed(host, number=signal.SIGTERM, meanwhile=lambda: shutil.rmtree(self.e.dir / host / "state"))

    def all_killed(self):
        self.killed(*self.e.nodes, *self.e.hosts, *self.e.etcd)

    def rack(self):
        return [self.host(), *self.copies()[1][: self.draw.choice((1, 1, 2))]]

    def all_of_a_rack_killed(self):
        """A host dies with a leader, or with two copies. They return one by one."""
        self.e.stop(*(names := self.rack()))
        with contextlib.ExitStack() as later:
            for name in self.draw.sample(names, len(names)):
                later.callback(self.e.start, name)
                later.enter_context(self.down("killed", name))
                later.callback(self.hold)

    def all_of_a_rack_paused(self):
        self.paused(*self.rack())

    def all_nodes_down_and_bypassed(self):
        def meanwhile():
            for host in self.draw.sample(self.e.hosts, self.draw.randint(1, 3)):
                self.bypass(host, True)
                time.sleep(self.draw.random() * 2)
                if number := self.draw.choice((0, 0, signal.SIGKILL, signal.SIGTERM)):
                    self.killed(host, number=number, meanwhile=lambda: None)
            self.hold()

        self.killed(*self.e.nodes, meanwhile=meanwhile)

    # More than the copies cover, so any group may get a gap. Only `--only loss_` deals these.
    def lose(self, names, old, hosts=()):
        disks = {name: os.path.realpath(self.e.parts[name]["data_dir"]) for name in names}
        if old:
            self.e.send(signal.SIGSTOP, *names)
            for name, disk in disks.items():
                subprocess.run(["cp", "-a", "--sparse=always", disk, f"{disk}.old"], check=True)
            self.e.send(signal.SIGCONT, *names)
            time.sleep(self.draw.choice((0.3, 1, 3)))

        def swap():
            for disk in disks.values():
                shutil.rmtree(disk)
                os.rename(f"{disk}.old", disk) if old else os.mkdir(disk, 0o700)

        self.e.stop(*hosts)
        with self.down("killed", *hosts):
            self.killed(*names, meanwhile=swap)
            time.sleep(self.draw.choice((0, 3, 8)) * bool(hosts))
        self.e.start(*hosts)
        time.sleep(self.draw.choice((0, 4, 10)))

    def loss_two_wiped(self):
        self.lose(self.copies()[1], False)

    def loss_two_old(self):
        self.lose(self.copies()[1], True)

    def loss_wiped_with_host(self):
        self.lose(self.copies()[1], False, [self.host()])

    def loss_old_with_host(self):
        self.lose(self.copies()[1], True, [self.host()])

    def two_disks_lost(self):
        """For `--copies 3`, which must come through without a gap."""
        names = self.copies()[1][:2] if self.draw.random() < 0.6 else self.copies()[1][-2:]

        def wipe():
            self.hold()
            for name in names:
                shutil.rmtree(disk := os.path.realpath(self.e.parts[name]["data_dir"]))
                os.mkdir(disk, 0o700)

        if self.whole():
            self.killed(*names, meanwhile=wipe)

    def site_adopted(self):
        """Every node and etcd member loses its disk, and the emptied cluster adopts the bucket."""
        self.adopt_without(self.e.nodes + self.e.etcd)

    def site_without_etcd(self):
        """Only etcd's members lose their disks, so the journals still have every write."""
        self.adopt_without(self.e.etcd)

    def adopt_without(self, names):
        def wipe():
            for name in names:
                shutil.rmtree(disk := os.path.realpath(self.e.parts[name]["data_dir"]))
                os.mkdir(disk, 0o700)

        self.killed(*self.e.nodes, *self.e.etcd, meanwhile=wipe)
        self.e.note("adopting")
        for _ in range(20):
            if not self.e.varve("adopt", "--yes")[0]:
                break
            time.sleep(1)
        time.sleep(20)

    def damage_an_object(self):
        """A pack or a timeline object rots, is cut short or vanishes. Answers may then be refused with 6,
        but never be wrong."""
        self.e.note("damage")
        paths = sorted(
            glob.glob(
                f"{self.e.parts['store']['data_dir']}/objects/varve/"
                f"{self.draw.choice(('packs', 'packs', 'timelines'))}/*+object"
            ),
            key=lambda p: os.path.exists(p) and os.path.getmtime(p),
        )
        path, how = self.draw.choice(paths[-self.draw.choice((3, 1000)) :]), self.draw.randrange(3)
        say("    damages", os.path.basename(path), how)
        with contextlib.suppress(OSError):
            if how == 0:
                os.unlink(path)
            elif how == 1:
                os.truncate(path, os.path.getsize(path) // 2)
            else:
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), os.urandom(8), self.draw.randrange(os.path.getsize(path) - 8))
        self.hold()

    def kinds(self):
        return [
            name
            for name in vars(Faults)
            if name.startswith(
                ("node_", "nodes_", "etcd_", "store_", "host_", "all_", "clock_", "upkeep_") + RARE
            )
            and name != "store_set"
            and (self.e.power or not name.endswith(OWN_DISK))
        ]

    def inject(self, kind):
        began = time.time_ns()
        say("fault", kind)
        getattr(self, kind)()
        self.e.note("fault", name=kind, began=began)

    def run(self, deadline, kinds, pairs):
        bag = []
        while time.monotonic() < deadline:
            bag = bag or self.draw.sample(kinds, len(kinds))
            kind = bag.pop()

            def family(name):
                return name[:4].replace("two_", "node")

            def loses_disk(name):
                return name.endswith(("lost", "wiped", "old_disk", "rots", "removed"))

            others = [
                k
                for k in kinds
                if family(k) != family(kind)
                and not {"all_", "site"} & {family(k), family(kind)}
                and "host_cloned" not in (k, kind)
                and {family(k), family(kind)} != {"cloc", "time"}
                and not (loses_disk(k) and loses_disk(kind))
            ]
            others = [
                k
                for k in others
                if "loss" not in (family(k), family(kind)) or {family(k), family(kind)} & {"stor", "etcd"}
            ]
            others += [k for k in others if k.startswith("host")] * 2
            second = None
            if others and self.draw.random() < pairs:
                second = threading.Timer(
                    self.draw.choice((0, 0.1, 0.6, 2)), self.inject, (self.draw.choice(others),)
                )
                second.start()
            self.inject(kind)
            second and second.join()
            time.sleep(self.draw.choice((0, 0.5, 2, 4)))
