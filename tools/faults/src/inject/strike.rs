//! How each fault is caused, and put right.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::Trial;
use super::cluster::Machine;
use super::network::{Direction, Party};
use crate::fault::Fault::{self, *};
use crate::history::Event;
use crate::shell::{self, sleep};

const YEAR_S: i64 = 365 * 24 * 3600;

/// A fault that is in effect.
pub struct Wound {
    pub fault: Fault,
    machine: usize,
    launcher_pid: u32,
}

impl Trial {
    /// `other` is a second member, for the faults that take two.
    pub(super) fn strike(
        &mut self,
        fault: Fault,
        [machine, other]: [usize; 2],
        is_second: bool,
    ) -> Result<Wound> {
        let launcher_pid = self.job.status.lock().launcher_pid;
        let target = match fault {
            ShortPauseLauncher | Stop | HangUp => "the launcher".into(),
            _ if fault.ends_launcher() => "the launcher".into(),
            _ => self.cluster.machines[machine].address.clone(),
        };
        self.job.history.note(Event::Struck { fault, target: target.clone(), is_second });
        let victim = &mut self.cluster.machines[machine];
        match fault {
            KillWorker => victim.signal_workers(Signal::KILL),
            KillNode | OldDisk | EmptyDisk => victim.kill(),
            PowerLoss => self.cut_power(machine)?,
            Blackout => {
                self.cluster.machines.iter().for_each(Machine::pause);
                (0..self.plan.nodes).try_for_each(|machine| self.cut_power(machine))?;
            }
            ShortPause | LongPause => victim.pause(),
            DropConnections => self.cluster.network()?.reset_connections(machine)?,
            FullDisk => victim.disk.fill()?,
            SlowDisk => victim.disk.freeze()?,
            CorruptOneCopy => self.corrupt(&[machine], other)?,
            CorruptEveryCopy => self.corrupt(&Vec::from_iter(0..self.plan.nodes), other)?,
            DamageThenLoss => {
                let disk = &self.cluster.machines[other].disk;
                match self.rng.random_range(0..3) {
                    0 => disk.truncate_segments()?,
                    1 => _ = disk.corrupt("-node")?,
                    _ => _ = disk.corrupt("-")?,
                }
                self.job.must_commit("a checkpoint after the damage");
                self.cluster.machines[machine].kill();
            }
            DamagedLedger => {
                victim.disk.corrupt_ledgers()?;
                self.job.must_commit("a checkpoint after the damage");
            }
            ClockJump => victim.set_clock(self.rng.random_range(-YEAR_S..YEAR_S))?,
            KillLauncher | Rerun => self.signal_launcher(launcher_pid, Signal::KILL),
            LoseRecord => {
                self.signal_launcher(launcher_pid, Signal::KILL);
                self.job.await_end();
                if let Some((machine, disk)) = self.plan.stale_machine(fault) {
                    self.cluster.machines[machine].kill();
                    self.swap_disk(machine, disk)?;
                    self.cluster.boot(machine)?;
                }
            }
            OldDirectory => {
                self.signal_launcher(launcher_pid, Signal::KILL);
                self.job.await_end();
                fs::remove_dir_all(self.job.job_dir())?;
                fs::rename(self.directory_backup(), self.job.job_dir())?;
            }
            Stop => self.signal_launcher(launcher_pid, Signal::TERM),
            HangUp => self.signal_launcher(launcher_pid, Signal::HUP),
            PauseLauncher | ShortPauseLauncher => self.signal_launcher(launcher_pid, Signal::STOP),
            Drain => {
                let members = self.job.status.lock().members();
                let node = members.iter().position(|member| *member == target).unwrap_or(0);
                // Once it is drained, nothing on it may matter.
                if self.job.order("drain", &[&node.to_string()]) {
                    victim.kill();
                    victim.disk.erase()?;
                }
            }
            _ => self.partition(fault, machine, other)?,
        }
        Ok(Wound { fault, machine, launcher_pid })
    }

    /// The launcher stands still meanwhile, so that the copy is of one moment, as a disk's would be.
    pub(super) fn back_up_directory(&self) -> Result<()> {
        let launcher_pid = self.job.status.lock().launcher_pid;
        self.signal_launcher(launcher_pid, Signal::STOP);
        // A call that is under way may yet remove a file.
        sleep(0.1);
        let mut copy = Command::new("cp");
        let _ = shell::run(copy.arg("-a").arg(self.job.job_dir()).arg(self.directory_backup()));
        self.signal_launcher(launcher_pid, Signal::CONT);
        ensure!(self.directory_backup().exists(), "the job's directory could not be copied");
        Ok(())
    }

    fn directory_backup(&self) -> PathBuf {
        self.job.job_dir().with_extension("backup")
    }

    fn signal_launcher(&self, pid: u32, signal: Signal) {
        if self.job.launchers.lock().iter().any(|it| it.pid == pid && it.is_alive()) {
            shell::signal(pid, signal);
        }
    }

    fn partition(&mut self, fault: Fault, machine: usize, other: usize) -> Result<()> {
        let one_way = if self.rng.random() { Direction::In } else { Direction::Out };
        let (from, direction) = match fault {
            ShortPartition | Isolate => (Party::Everyone, Direction::Both),
            Deafen => (Party::Everyone, Direction::In),
            Mute => (Party::Everyone, Direction::Out),
            SplitPair => (Party::Machine(other), Direction::Both),
            SplitPairOneWay => (Party::Machine(other), one_way),
            SplitFromLauncher => (Party::Launcher, Direction::Both),
            SplitFromLauncherOneWay => (Party::Launcher, one_way),
            _ => unreachable!("{fault} is no partition"),
        };
        self.cluster.network()?.cut(machine, from, direction)
    }

    fn cut_power(&mut self, machine: usize) -> Result<()> {
        self.cluster.machines[machine].pause();
        self.cluster.machines[machine].disk.lose_power()?;
        self.cluster.network()?.cut(machine, Party::Everyone, Direction::Both)?;
        self.cluster.machines[machine].kill();
        self.cluster.network()?.reset_connections(machine)
    }

    fn restore_power(&mut self, machine: usize, fault: Fault) -> Result<()> {
        self.cluster.machines[machine].disk.regain_power()?;
        if let Some((_, disk)) = self.plan.stale_machine(fault).filter(|it| it.0 == machine) {
            self.swap_disk(machine, disk)?;
        }
        self.cluster.network()?.mend(machine)?;
        self.cluster.boot(machine)
    }

    fn swap_disk(&self, machine: usize, fault: Fault) -> Result<()> {
        self.job.history.note(Event::Forgot { machine });
        let disk = &self.cluster.machines[machine].disk;
        if fault == OldDisk { disk.restore_backup() } else { disk.erase() }
    }

    /// Kills a worker too, so that the checkpoint is needed.
    fn corrupt(&mut self, damaged: &[usize], loses_worker: usize) -> Result<()> {
        // Damage to the manifest is met first, and would hide what becomes of damaged pages.
        let part = if self.rng.random() { "-node" } else { "-" };
        let machines = &self.cluster.machines;
        // No new checkpoint must replace the damaged one.
        machines[loses_worker].signal_workers(Signal::STOP);
        let segments = damaged.iter().map(|&index| machines[index].disk.corrupt(part));
        let segments = segments.sum::<Result<usize>>()?;
        machines[loses_worker].signal_workers(Signal::KILL);
        ensure!(segments > 0 || !self.job.has_launcher(), "there was no segment to damage");
        Ok(())
    }

    /// How long a fault lasts, unless it lasts until the job has gone on without its victim.
    pub(super) fn hold(&mut self, fault: Fault) -> bool {
        let seconds = match fault {
            ShortPause | ShortPartition | ShortPauseLauncher => self.rng.random_range(0.1..2.0),
            DropConnections | Drain | DamagedLedger => 0.0,
            ClockJump => 3.0,
            FullDisk | SlowDisk => self.rng.random_range(3.0..25.0),
            _ => return false,
        };
        sleep(seconds);
        true
    }

    pub(super) fn heal(&mut self, Wound { fault, machine, launcher_pid }: Wound) -> Result<()> {
        let victim = &self.cluster.machines[machine];
        match fault {
            PowerLoss => self.restore_power(machine, fault)?,
            Blackout => (0..self.plan.nodes).try_for_each(|it| self.restore_power(it, fault))?,
            OldDisk | EmptyDisk => self.swap_disk(machine, fault)?,
            ShortPause | LongPause => victim.wake(),
            FullDisk => victim.disk.make_room()?,
            SlowDisk => victim.disk.thaw()?,
            PauseLauncher | ShortPauseLauncher => self.signal_launcher(launcher_pid, Signal::CONT),
            _ => {}
        }
        if fault.is_partition() {
            self.cluster.network()?.mend(machine)?;
        }
        if matches!(fault, KillNode | OldDisk | EmptyDisk | Drain | DamageThenLoss) {
            self.cluster.boot(machine)?;
        }
        self.job.history.note(Event::Healed { fault });
        Ok(())
    }
}
