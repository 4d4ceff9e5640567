//! One trial: a cluster on this host, a job on it, and one fault after another.

mod cluster;
mod disk;
mod network;
mod plan;
mod strike;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, thread};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tessellate_harness::EtcdCluster;

pub use plan::{Dealer, Plan, Tree};

use crate::fault::Fault;
use crate::history::{ASKS_FOR_RESET, Event};
use crate::record::{Job, Setup, Workload};
use crate::shell::{sleep, within};
use cluster::{Cluster, Machine};
use plan::{Blow, Moment};
use strike::Wound;

/// Time for a daemon that was cut off to learn that its job is over.
const CLEAN_UP_S: f64 = 30.0;
/// Long enough for a launcher to give up on machines that it cannot do without.
const LONGEST_OUTAGE_S: f64 = 75.0;

pub struct Bed {
    pub tessellate: PathBuf,
    pub programs: PathBuf,
    /// Whether we are root in network and mount namespaces of our own.
    pub is_sandboxed: bool,
    /// For `tessellate run`, after the plan's own.
    pub options: Vec<String>,
}

struct Trial {
    plan: Plan,
    rng: StdRng,
    job: Arc<Job>,
    cluster: Cluster,
}

/// Leaves a history in `directory`. An error is a failure of the test, not of the runtime.
pub fn run_trial(bed: &Bed, plan: &Plan, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    fs::write(directory.join("plan"), format!("{plan:#?}\n"))?;
    let cluster = Cluster::build(&bed.tessellate, directory, plan, bed.is_sandboxed)?;
    let etcd = plan.has_standby.then(|| EtcdCluster::start(1));
    let job = Job::start(Setup {
        tessellate: bed.tessellate.clone(),
        programs: bed.programs.clone(),
        directory: directory.into(),
        key: cluster.key.clone(),
        hosts: cluster.addresses(),
        is_local: true,
        workload: plan.workload,
        placement: plan.placement.clone(),
        seed: plan.seed,
        stdout_is_file: plan.stdout_is_file,
        options: [options(plan, etcd.as_ref()), bed.options.clone()].concat(),
        arguments: plan.needs_old_pages().then(|| "-k32".into()).into_iter().collect(),
    })?;
    let stores: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.store()).collect();
    job.watch(move |job| watch_stores(job, &stores));

    let rng = StdRng::seed_from_u64(plan.seed);
    let outcome = Trial { plan: plan.clone(), rng, job: job.clone(), cluster }.run();
    outcome.and(job.close())
}

fn options(plan: &Plan, etcd: Option<&EtcdCluster>) -> Vec<String> {
    let mut options = vec![format!("--checkpoint-every={}ms", plan.checkpoint_every_ms)];
    options.extend(plan.migrates.then(|| "--migrate-every=20ms".into()));
    options.extend(plan.is_short_of_memory().then(|| "--memory-per-node=12M".into()));
    options.extend(plan.splits_at_random().then(|| "--split-at-random".into()));
    options.extend(plan.visits_at_random().then(|| "--visits=random".into()));
    options.extend(plan.lends_at_random().then(|| "--lines=random".into()));
    options.extend(plan.resets_connections().then(|| ASKS_FOR_RESET.into()));
    options.extend(plan.tree.options().iter().map(|&option| option.into()));
    options.extend(etcd.map(|etcd| format!("--record={}", etcd.url("job"))));
    options
}

fn watch_stores(job: &Job, stores: &[PathBuf]) {
    let (mut store_bytes, mut guest_bytes, mut exposed) = (0, 0, BTreeSet::new());
    while !job.is_closed() {
        let in_use = job.status.lock().nodes.iter().map(|node| node.guest_bytes).sum();
        guest_bytes = u64::max(guest_bytes, in_use);
        for store in stores {
            store_bytes = store_bytes.max(disk::bytes_in(store));
            exposed.extend(disk::exposed_in(store));
        }
        sleep(0.5);
    }
    let exposed = exposed.into_iter().collect();
    job.history.note(Event::Stored { store_bytes, guest_bytes, exposed });
}

impl Trial {
    fn run(mut self) -> Result<()> {
        let mut is_well = self.job.expect("the start", || self.job.status.lock().is_running());
        for blow in self.plan.blows.clone() {
            is_well = is_well && self.suffer(blow)?;
        }
        if is_well && self.plan.workload.is_ledger() {
            // The last recovery, too, must lead to a checkpoint.
            self.settle();
        }
        self.job.ask_to_stop()?;
        if is_well || self.job.has_finished() {
            self.job.await_end();
        }
        if !self.job.has_launcher() {
            let strays = || self.cluster.machines.iter().flat_map(Machine::workers).collect();
            within(CLEAN_UP_S, || Vec::is_empty(&strays()));
            self.job.history.note(Event::Strays { pids: strays() });
        }
        Ok(())
    }

    /// Returns whether the job runs on.
    fn suffer(&mut self, blow: Blow) -> Result<bool> {
        if blow.fault == Fault::OldDirectory {
            self.back_up_directory()?;
        }
        if let Some((machine, Fault::OldDisk)) = self.plan.stale_machine(blow.fault) {
            self.cluster.machines[machine].disk.back_up()?;
        }
        if blow.moment != Moment::BeforeFirstCheckpoint && !self.settle() {
            return Ok(false);
        }
        self.keep_standby()?;
        let mut victims = Vec::from_iter(0..self.plan.nodes);
        victims.shuffle(&mut self.rng);
        if blow.fault == Fault::DamageThenLoss {
            // The two that hold the largest segment, which is the likeliest to be built on.
            victims
                .sort_by_cached_key(|&it| Reverse(self.cluster.machines[it].disk.largest_file()));
        }
        if blow.fault == Fault::OldDisk {
            self.cluster.machines[victims[0]].disk.back_up()?;
        }
        self.await_moment(blow.moment);
        if !self.job.has_launcher() {
            return Ok(false);
        }

        let epoch = self.job.status.lock().epoch;
        let mut wounds = vec![self.strike(blow.fault, [victims[0], victims[1]], false)?];
        if let Some(second) = blow.second.filter(|_| self.await_recovery(epoch)) {
            wounds.push(self.strike(second, [victims[2], victims[1]], true)?);
        }
        wounds.iter().try_for_each(|wound| self.relaunch(wound.fault))?;
        let machines_down = wounds.iter().filter(|it| it.fault.takes_a_machine_away()).count();
        if wounds.len() > 1 && machines_down < 2 {
            self.job.must_commit("a checkpoint before anything is mended");
        } else if wounds.len() > 1 {
            within(LONGEST_OUTAGE_S, || !self.job.has_launcher() || self.runs_after(epoch));
        }
        if wounds.len() > 1 || blow.fault == Fault::Blackout {
            return self.outlast(wounds, epoch);
        }
        let runs = self.hold(blow.fault) || self.await_new_epoch(epoch);
        wounds.into_iter().try_for_each(|wound| self.heal(wound))?;
        Ok(runs)
    }

    /// Does what an operator would about a launcher that `fault` has ended.
    fn relaunch(&self, fault: Fault) -> Result<()> {
        if self.plan.has_standby || !fault.ends_launcher() && fault.status_of_stop().is_none() {
            return Ok(());
        }
        if !matches!(fault, Fault::KillLauncher | Fault::PauseLauncher) {
            self.job.await_end();
        }
        match fault {
            Fault::LoseRecord => self.resume_from_copies(),
            Fault::OldDirectory if self.job.has_finished() => Ok(()),
            Fault::OldDirectory => {
                self.job.resume(&[])?;
                self.job.await_end();
                self.resume_from_copies()
            }
            _ if self.plan.workload == Workload::AdoptedLedger => self.job.resume(&[]),
            // An assembler may just have finished, and its command would then run it a second time.
            Fault::Rerun | Fault::Stop if self.plan.workload.is_ledger() => self.job.rerun(),
            _ => self.job.resume(&[]),
        }
    }

    fn resume_from_copies(&self) -> Result<()> {
        fs::remove_dir_all(self.job.job_dir())?;
        let (hosts, key) = (self.cluster.addresses().join(","), self.cluster.key.display());
        self.job.resume(&["--from-copies", "--hosts", &hosts, "--key", &key.to_string()])
    }

    /// Several failures may take both copies, or a majority, and so stall or halt the job. Once the
    /// machines are back with their disks, it must be possible to go on.
    fn outlast(&mut self, wounds: Vec<Wound>, epoch: u64) -> Result<bool> {
        // A new epoch may be the one that the second fault is about to end.
        sleep(self.rng.random_range(1.0..20.0));
        wounds.into_iter().try_for_each(|wound| self.heal(wound))?;
        if self.settle() || self.job.has_launcher() || self.job.has_finished() {
            return Ok(self.job.has_launcher());
        }
        self.job.resume(&["--hosts", &self.cluster.addresses().join(",")])?;
        Ok(self.await_new_epoch(epoch))
    }

    /// Brings every machine back into the job, and has a checkpoint confirmed there.
    fn settle(&self) -> bool {
        let is_whole = || {
            let Some(status) = self.job.refresh_status().filter(|it| it.is_running()) else {
                return false;
            };
            let mut missing = self.cluster.addresses();
            missing.retain(|address| !status.members().contains(address));
            missing.iter().for_each(|address| _ = self.job.order("join", &[address]));
            missing.is_empty()
        };
        let with_pause = |is_done: bool| {
            sleep(0.3);
            is_done
        };
        self.job.expect("every node to join", || with_pause(is_whole()))
            && self.job.expect("a checkpoint", || with_pause(self.job.checkpoint()))
    }

    fn keep_standby(&self) -> Result<()> {
        let alive = self.job.launchers.lock().iter().filter(|it| it.is_alive()).count();
        if self.plan.has_standby && alive == 1 {
            self.job.resume(&["--standby"])?;
        }
        Ok(())
    }

    fn await_moment(&mut self, moment: Moment) {
        if moment == Moment::BeforeFirstCheckpoint {
            return sleep(self.rng.random_range(0.0..0.2));
        }
        sleep(self.rng.random_range(0.1..1.0));
        if moment == Moment::OnConfirmation {
            self.job.checkpoint();
        } else if moment == Moment::DuringCheckpoint {
            let job = self.job.clone();
            thread::spawn(move || job.checkpoint());
            sleep(self.rng.random_range(0.0..0.1));
        }
    }

    /// Returns just after the launcher has noticed a failure.
    fn await_recovery(&mut self, epoch: u64) -> bool {
        let has_noticed =
            || self.job.refresh_status().is_some_and(|it| !it.is_running() || it.epoch > epoch);
        let has_noticed = self.job.expect("the failure to be noticed", has_noticed);
        sleep(self.rng.random_range(0.0..0.1));
        has_noticed && self.job.has_launcher()
    }

    fn runs_after(&self, epoch: u64) -> bool {
        let status = self.job.status.lock();
        status.is_running() && status.epoch > epoch
    }

    fn await_new_epoch(&self, epoch: u64) -> bool {
        let runs = self.job.expect("a new epoch", || self.runs_after(epoch));
        // Old threads that still ran would now be seen beside the new.
        sleep(0.5);
        runs
    }
}
