"""Scenarios in which disks fail, or copies are lost together. Each one's text says what happens, and what the job must then do."""

from __future__ import annotations

import os
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM
from time import sleep

from job import JOB, Job, setting
from machines import now
from nodes import chosen


def dead_disk() -> None:
    """The disk of one of four nodes dies, or has disk=stuck or disk=slow. Checkpoints go on, and the loss of another node is survived."""
    job, how, seconds = Job(odd_disk=2).start("--checkpoint-every 5s"), setting("disk", "dead"), setting("seconds", 120)
    job.checkpoint()
    disk = job.nodes[2].disk
    disk.die() if how == "dead" else disk.freeze() if how == "stuck" else disk.limit(500_000)
    sleep(3)
    first = job.commits()
    job.run_for(seconds)
    commits = job.commits() - first
    job.verdict(job.lose(job.nodes[1]) and commits > 0, f"it committed {commits} checkpoints in {seconds} s")


def dead_disk_then_neighbour() -> None:
    """A disk dies, and two minutes later the next node is lost. The copies have long been made again, so it goes on."""
    job = Job(odd_disk=2).start()
    job.checkpoint()
    job.nodes[2].disk.die()
    job.run_for(setting("seconds", 120))
    job.verdict(job.lose(job.nodes[3]), f"it has {len(job.members())} nodes")


def stuck_disk_then_loss() -> None:
    """A disk sticks, and then another node is killed, whose lease must be waited out. Threads run again within 10 s, or 20 if how=cut."""
    job = Job(odd_disk=2).start("--checkpoint-every 5s")
    job.checkpoint()
    job.nodes[2].disk.freeze()
    assert job.wait(lambda: any("left out" in line for line in job.said), 120), "the disk was not left out"
    job.checkpoint()
    began = now()
    if is_cut := setting("how", "kill") == "cut":
        job.nodes[1].cut()
    else:
        job.nodes[1].send(SIGSTOP)
        job.nodes[1].send(SIGKILL)
    goes_on = job.wait(lambda: job.nodes[1] not in job.members(), 60) and job.goes_on(60)
    stall = job.longest_stall(began)
    job.verdict(goes_on and stall < setting("limit", 20 if is_cut else 10), f"it stood still for {stall:.1f} s")


def rack_out_of_order() -> None:
    """Eight machines stand in two racks in turn, as the host file says. All of one rack is lost, and it goes on."""
    job = Job(8)
    hostfile = Path(job.where[job.where.index("--hostfile") + 1])
    lines = hostfile.read_text().splitlines()
    hostfile.write_text("".join(f"{line} domain=rack{number % 2}\n" for number, line in enumerate(lines)))
    job.start(threads=8).checkpoint()
    for node in job.nodes[::2]:
        node.cut()
    for node in job.nodes[::2]:
        node.power_off()
    sleep(2)
    job.verdict(job.goes_on(200), f"it has {len(job.members())} nodes")


def dead_disk_then_stop() -> None:
    """A disk dies, its node is drained, and the job is stopped. That loses no work, and it is resumed with the same hosts."""
    job = Job(odd_disk=2).start("--checkpoint-every 5s")
    job.checkpoint()
    job.nodes[2].disk.die()
    job.run_for(40)
    is_drained, step = job.command("drain", 2), job.step()
    os.kill(job.status()["launcher_pid"], SIGTERM)
    job.run_for(60)
    sleep(5)
    count = len(job.steps)
    job.launch("resume", JOB, *job.where)
    again = job.steps[count][1] if job.goes_on(100) else 0
    job.verdict(is_drained and again >= step, f"it was stopped at step {step}, and went on at step {again}")


def file_server_outage() -> None:
    """The file system with the job's directory stands still for 100 s. It goes on, with all of its nodes, and undoes nothing."""
    job = Job().start("--checkpoint-every 15m")
    job.checkpoint()
    began = now()
    job.shared.freeze()
    sleep(setting("seconds", 100))
    job.shared.thaw()
    job.goes_on(120)
    job.run_for(10)
    job.verdict(job.undone() == 0 and len(job.members()) == len(job.nodes), f"it stood still for {job.longest_stall(began):.0f} s, and undid {job.undone()} steps")


def loss_in_recovery() -> None:
    """Node 2 of six is lost, and the next a second after threads run again, on links of 100 Mbit/s. It goes on."""
    job = Job(6).start("--checkpoint-every 1000h", threads=6, heap=300)
    job.checkpoint()
    for node in job.nodes:
        node.limit("100mbit")
    job.nodes[2].power_off()
    assert job.wait(lambda: any("going on from" in line for line in job.said), 120), "it did not get over the first loss"
    sleep(1)
    job.verdict(job.lose(job.nodes[3]), f"it has {len(job.members())} nodes")


def two_neighbours() -> None:
    """Two of eight machines that are next to each other in the list are lost together, as in one chassis. It goes on."""
    job = Job(8).start(threads=setting("nodes", 8))
    job.checkpoint()
    job.run_for(3)
    for node in chosen(job, "2,3"):
        node.cut()
    for node in chosen(job, "2,3"):
        node.power_off()
    sleep(2)
    job.verdict(job.goes_on(200), f"it has {len(job.members())} nodes")


def where_the_copies_are() -> None:
    """Reads the stores of 32 machines. Nothing has both copies within one run of four, which is how sites number a chassis."""
    job = Job(32).start("--checkpoint-every 1000h", threads=32)
    for _ in range(3):
        job.run_for(2)
        job.checkpoint()
    holders: dict[str, list[int]] = {}
    for node in job.nodes:
        for path in node.folder.rglob("*-*-*"):
            if path.is_file() and path.parent.name != "drafts":
                holders.setdefault(path.name, []).append(node.number)
    pairs = {tuple(it) for it in holders.values() if len(it) == 2}
    chassis = {one // 4 for one, other in pairs if one // 4 == other // 4}
    job.verdict(pairs and not chassis, f"{len(pairs)} pairs of machines and {len(chassis)} chassis hold both copies of something")
