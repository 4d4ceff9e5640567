"""The ways in which a job gets its machines. Each function sets them up, and returns the options that name them."""

from __future__ import annotations

import os
from pathlib import Path

from machines import Machine, sh, soon, start

BINARY = "/tmp/tessellate"
CONTROLLER = "10.93.255.1"
SLURM = """ClusterName=night
SlurmctldHost={host}({controller})
SlurmUser=root
AuthInfo=socket=/tmp/slurm/munge
StateSaveLocation=/tmp/slurm/state
SlurmctldPidFile=/tmp/slurm/slurmctld.pid
SlurmdSpoolDir=/tmp/slurm/spool-%n
SlurmdPidFile=/tmp/slurm/slurmd-%n.pid
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=1000
ReturnToService=2
MailProg=/bin/true
{nodes}
PartitionName=all Nodes=ALL Default=YES
"""


def standing(nodes: list[Machine]) -> list[str]:
    sh(BINARY, "keygen", "/tmp/key")
    for node in nodes:
        node.service = [BINARY, "node", "--listen", f"{node.ip}:7740", "--key", "/tmp/key", "--store", "/var/tmp/store"], 7740
        node.boot()
    return ["--key", "/tmp/key", "--hosts", ",".join(node.ip for node in nodes)]


def ssh(nodes: list[Machine]) -> list[str]:
    Path("/run/sshd").mkdir()
    sh("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", "/tmp/ssh-key")
    # With SHLVL set, bash does not run the tester's own .bashrc.
    Path("/tmp/sshd-config").write_text("HostKey /tmp/ssh-key\nAuthorizedKeysFile /tmp/ssh-key.pub\nStrictModes no\nPidFile none\nSetEnv SHLVL=1\n")
    Path("/tmp/known-hosts").write_text("10.93.* " + Path("/tmp/ssh-key.pub").read_text())
    Path("/tmp/ssh-config").write_text("IdentityFile /tmp/ssh-key\nUserKnownHostsFile /tmp/known-hosts\nKexAlgorithms curve25519-sha256\n")
    Path("/tmp/hosts").write_text("".join(f"{node.ip}\n" for node in nodes))
    for node in nodes:
        node.service = ["/usr/sbin/sshd", "-D", "-e", "-f", "/tmp/sshd-config"], 22
        node.boot()
    return ["--ssh", "ssh -F /tmp/ssh-config", "--hostfile", "/tmp/hosts"]


def store(nodes: list[Machine]) -> list[str]:
    return ["--store", "/var/tmp", *ssh(nodes)]


def slurm(nodes: list[Machine]) -> list[str]:
    home, host = Path("/tmp/slurm"), os.uname().nodename.split(".")[0]
    home.mkdir()
    sh("ip", "addr", "add", f"{CONTROLLER}/32", "dev", "lo")
    lines = (f"NodeName=n{it.number} NodeHostname={host} NodeAddr={it.ip} Port={7100 + it.number} CPUs=1 RealMemory=2000" for it in nodes)
    (home / "slurm.conf").write_text(SLURM.format(host=host, controller=CONTROLLER, nodes="\n".join(lines)))
    os.environ["SLURM_CONF"] = str(home / "slurm.conf")
    sh("mungekey", "--keyfile", home / "key")
    start("munged", "--foreground", "--force", f"--key-file={home}/key", f"--socket={home}/munge", f"--pid-file={home}/pid", f"--seed-file={home}/seed")
    soon((home / "munge").exists, "munged")
    start("slurmctld", "-D")
    for node in nodes:
        node.service = ["slurmd", "-D", "-N", f"n{node.number}"], 7100 + node.number
        node.boot()
    soon(lambda: sh("sinfo", "-h", "-N", "-o", "%T").split() == ["idle"] * len(nodes), "Slurm")
    return []


SITES = {site.__name__: site for site in (standing, ssh, store, slurm)}
