"""Scenarios in which machines or the network fail. Each one's text says what happens, and what the job must then do."""

from __future__ import annotations

from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import sleep

from job import STOP, Job, setting
from machines import Machine, background, now, sh


def chosen(job: Job, default: str) -> list[Machine]:
    return [job.nodes[int(it)] for it in setting("which", default).split(",")]


def network_outage() -> None:
    """No packet passes for 100 s. It says what it waits for, and then goes on with all of its nodes."""
    job, seconds = Job().start(), setting("seconds", 100)
    job.checkpoint()
    began = now()
    for node in job.nodes:
        node.cut()
    job.run_for(seconds)
    stall = job.status()["stall"] or ""
    for node in job.nodes:
        node.cut(False)
    job.goes_on(120)
    job.run_for(10)
    count = len(job.members())
    job.verdict(count == len(job.nodes) and "waiting for" in stall, f"it stood still for {job.longest_stall(began):.0f} s of {seconds}, and has {count} nodes")


def reboot_when_memory_is_tight() -> None:
    """The heap needs all four nodes, and one reboots for 30 s. It waits for that one."""
    job = Job().start("--memory-per-node 64M", heap=208)
    job.checkpoint()
    began = now()
    job.nodes[2].power_off()
    job.run_for(setting("seconds", 30))
    job.nodes[2].boot()
    job.verdict(job.goes_on(120), f"it stood still for {job.longest_stall(began):.0f} s")


def most_nodes_reboot() -> None:
    """Five of eight machines take 150 s to reboot. It ends on all of them."""
    job = Job(8).start(threads=8)
    job.checkpoint()
    for node in chosen(job, "1,2,3,5,6"):
        node.power_off()
    job.run_for(setting("seconds", 150))
    for node in chosen(job, "1,2,3,5,6"):
        node.boot()
    began = now()
    job.verdict(job.becomes_whole(200), f"{now() - began:.0f} s after they were back it had {len(job.members())} nodes")


def node_returns() -> None:
    """A machine is paused for 12 s, or has how=cut or how=reboot. It is back in the job within two minutes, at the cost of no more work."""
    job, how = Job().start(), setting("how", "pause")
    job.checkpoint()
    for node in chosen(job, "2"):
        node.send(SIGSTOP) if how == "pause" else node.cut() if how == "cut" else node.power_off()
    job.run_for(setting("seconds", 12))
    assert job.wait(lambda: len(job.members()) < len(job.nodes), 100), "it did not go on without them"
    for node in chosen(job, "2"):
        node.send(SIGCONT) if how == "pause" else node.cut(False) if how == "cut" else node.boot()
    job.goes_on(60)
    began, undone = now(), job.undone()
    job.verdict(job.becomes_whole(120) and job.undone() == undone, f"after {now() - began:.0f} s it had {len(job.members())} nodes")


def reboots_in_turn() -> None:
    """Every machine but the first reboots, each once the job has got over the last. It ends on all of them, and takes checkpoints."""
    job = Job().start()
    job.checkpoint()
    for node in job.nodes[1:]:
        job.lose(node)
        node.boot()
        job.run_for(5)
    began, undone = now(), job.undone()
    is_good = job.becomes_whole(150) and job.command("checkpoint") and job.undone() == undone
    job.verdict(is_good, f"{now() - began:.0f} s after the last it had {len(job.members())} nodes")


def flapping_nodes() -> None:
    """Two of six machines take turns to drop off the network, one every 45 s; or with how=worker, to lose their workers. Each costs three rollbacks at most."""
    job, count = Job(6).start(threads=6), setting("count", 8)
    flapping, before = chosen(job, "2,4"), job.rate(15)
    began, step = now(), job.step()
    for turn in range(count):
        node = flapping[turn % len(flapping)]
        node.cut() if setting("how", "cut") == "cut" else node.send(SIGKILL, job.pids(node)[1:])
        job.run_for(12)
        node.cut(False)
        job.run_for(setting("period", 45) - 12)
    rollbacks, pace = job.status()["recoveries"], (job.step() - step) / (now() - began) / before
    job.verdict(rollbacks <= 3 * len(flapping), f"{count} flaps cost {rollbacks} rollbacks, and it kept {pace:.0%} of its pace")


def reset_connections() -> None:
    """Every connection of each machine is reset in turn, with that of its srun or ssh. That costs nothing, and a warning is still heard."""
    job = Job().start()
    job.checkpoint()
    for node in job.nodes[1:]:
        node.reset_connections()
        job.run_for(2)
    job.run_for(30)
    epoch = job.status()["epoch"]
    job.nodes[2].send(SIGTERM, job.pids(job.nodes[2])[:1])
    is_drained = job.wait(lambda: job.nodes[2] not in job.members(), 30) and job.goes_on(30)
    job.verdict(epoch == 0 and is_drained and job.undone() == 0, f"it was in epoch {epoch}, and undid {job.undone()} steps")


def frequent_failures() -> None:
    """Some worker is killed every 25 s. `auto` comes to take checkpoints more often than that, and keeps half of the work or more."""
    job = Job().start()
    for turn in range(setting("count", 10)):
        job.run_for(setting("period", 25))
        members = list(job.members())
        node = members[turn % len(members)]
        node.send(SIGKILL, job.pids(node)[1:])
    job.goes_on(60)
    kept = job.step() / len(job.steps)
    job.verdict(kept >= 0.5, f"it kept {kept:.0%} of its work, with {job.commits()} checkpoints")


def spot_warning() -> None:
    """A daemon gets SIGTERM 30 s before its machine goes. No work is lost, and the machine is used again once it is back."""
    job = Job().start("--checkpoint-every 15m")
    job.checkpoint()
    job.run_for(10)
    began = now()
    for node in chosen(job, "2"):
        node.send(SIGTERM, job.pids(node)[:1])
    job.run_for(setting("seconds", 30))
    for node in chosen(job, "2"):
        node.power_off()
    job.run_for(15)
    for node in chosen(job, "2"):
        node.boot()
    is_whole = job.becomes_whole(120)
    job.verdict(is_whole and job.undone() == 0, f"it undid {job.undone()} steps, and stood still for {job.longest_stall(began):.0f} s")


def launcher_lost() -> None:
    """The launching machine is lost. It goes on by itself within 90 s, and leaves no allocation behind.
    With twice=1 so is its successor's. With again=1 the first machine comes back, and the user gives the same command, which empties the output."""
    job = Job().start()
    job.checkpoint()
    job.run_for(5)
    began = now()
    job.front.power_off()
    goes_on = job.goes_on(90)
    text = f"it stood still for {job.longest_stall(began):.0f} s"
    if setting("twice", 0):
        next(it for it in job.nodes if job.note()["launcher_pid"] in it.pids()).power_off()
        goes_on &= job.goes_on(120)
    if setting("again", 0):
        job.front.boot()
        job.launch(*job.run)
        goes_on &= job.wait(lambda: job.note()["launcher_pid"] != job.former_launcher, 60) and job.goes_on(60)
    if job.mode == "slurm":
        # As its time-out would, after five minutes.
        sh("scontrol", "update", "NodeName=n0", "State=DOWN", "Reason=lost")
        job.run_for(30)
        goes_on &= job.goes_on(30)
        STOP.touch()
        job.run_for(60)
        sleep(10)
        goes_on &= "RUNNING" not in sh("squeue", "-h", "-o", "%T")
    job.verdict(goes_on, text)


def spare_and_join() -> None:
    """A spare takes the place of a lost machine. That one comes back and is told to join, and another is drained and joins again."""
    job = Job().start("--spares 1")
    job.checkpoint()
    _, second, third, spare = job.nodes
    is_good = spare not in job.members() and job.lose(second) and spare in job.members()
    second.boot()
    undone = job.undone()
    job.run_for(6)
    is_good = is_good and job.command("join", job.name(second)) and job.command("drain", list(job.members()).index(third))
    is_good = is_good and job.command("join", job.name(third)) and job.becomes_whole(1)
    job.verdict(is_good and job.undone() == undone, f"it has {len(job.members())} nodes")


def slow_node() -> None:
    """One of four workers runs for 10 ms in every 100; or with how=loss, its link loses 5% of its packets.
    Within two minutes the node is named, and the job is back to half its pace."""
    job = Job().start()
    job.run_for(10)
    before, node = job.rate(15), job.nodes[2]
    assert job.members()[node]["threads"], "the job was not spread"

    def throttle() -> None:
        while not STOP.exists():
            worker = [it for member in job.note()["nodes"] if member["address"].startswith(f"{node.ip}:") for it in member["pids"][1:]]
            node.send(SIGSTOP, worker)
            sleep(0.09)
            node.send(SIGCONT, worker)
            sleep(0.01)

    node.lose(setting("percent", 5)) if setting("how", "throttle") == "loss" else background(throttle)
    job.run_for(setting("seconds", 100))
    pace, is_named = job.rate(20) / before, any(job.name(node) in line and "slow" in line for line in job.said)
    job.verdict(pace >= 0.5 and is_named and job.undone() == 0, f"it kept {pace:.0%} of its pace, on {len(job.members())} nodes")
