"""An assembler under Slurm, as it is usually typed, through a lost node and a requeue."""

from __future__ import annotations

import shutil
from pathlib import Path
from time import sleep

from job import JOB, Job, leave, setting
from machines import SHARED, now, say, sh
from sites import BINARY

# For each: how its input is made, its command, and the file of its answer.
ASSEMBLERS = {
    "standin": ("/tmp/simreads -o g -g 30k -c 30 -l 250 -i 600 -e 30000 -r 0", "/tmp/standin -p larkspur -t 1024 -o contigs.fa g_1.fq g_2.fq", "contigs.fa"),
    "hifiasm": ("/tmp/simreads -o h -g 1m -c 0 -C 30 -L 15k -E 2000 && gzip -1 h.long.fa", "/tmp/hifiasm -o o -f0 -t 8 h.long.fa.gz", "o.bp.p_ctg.gfa"),
}


def programs() -> dict[str, Path]:
    return {"hifiasm": Path(found)} if (found := shutil.which("hifiasm")) else {}


def requeue() -> None:
    """It goes on from a checkpoint after each, and gives the native answer."""
    job, (make_input, command, result) = Job(), ASSEMBLERS[setting("program", "standin")]
    sh("sh", "-ec", f"mkdir /tmp/native; cd /tmp/native; {make_input}; cp * {SHARED}; {command} >out 2>&1")
    script = f"exec {BINARY} run --job-dir {JOB} -- {command} >out 2>&1"
    number = sh(*job.front.enter, "sbatch", "--parsable", "--nodes=4", "--mem=0", "--no-kill", "--output=/tmp/slurm.out", "--wrap", script).strip()

    def await_state(state: str, after_epoch: int = -1) -> int:
        end = now() + 900
        while (note := job.note()).get("state") != state or note["epoch"] <= after_epoch:
            if now() > end or not sh("squeue", "-h") and job.note().get("state") != state:
                leave(1, f"it never came to be {state}: {(SHARED / 'out').read_text().splitlines()[-1:]}")
            sleep(0.25)
        say(f"{state} in epoch {note['epoch']}")
        return int(note["epoch"])

    def has_gone_on() -> bool:
        sleep(5)
        return "from checkpoint" in (SHARED / "out").read_text()

    epoch = await_state("running")
    sleep(5)
    job.checkpoint()
    job.nodes[2].power_off()
    epoch, after_loss = await_state("running", epoch), has_gone_on()
    job.nodes[2].boot()
    sh("scontrol", "requeue", number)
    while job.note()["exit_status"] is None or sh("squeue", "-h", "-o", "%T").strip() != "PENDING":
        sleep(0.25)
    sh("scontrol", "update", f"job={number}", "StartTime=now+3")
    _, after_requeue = await_state("running", epoch), has_gone_on()
    await_state("finished")
    say("\n".join(line for line in (SHARED / "out").read_text().splitlines() if line.startswith("tessellate")))
    is_right = job.note()["exit_status"] == 0 and b"" != (SHARED / result).read_bytes() == Path("/tmp/native", result).read_bytes()
    text = f"went on after the loss: {after_loss}, and after the requeue: {after_requeue}; the answer was {'right' if is_right else 'WRONG'}"
    leave(int(not (after_loss and after_requeue and is_right)), text)
