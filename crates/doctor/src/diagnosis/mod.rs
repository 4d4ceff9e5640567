//! What the figures mean, and what to do about them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use tessellate_sys::cpu;
use tessellate_sys::memory::guest_share;
use tessellate_types::kernel::{MENDED_KERNELS, Version};

use crate::chart::{Chart, Row, rate, size};
use crate::disk::Disk;
use Severity::{Fault, Note, Warning};

/// Twice as bad as the worst network that we have measured a job on.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(2);
const SLOW_LINK: u64 = 50_000_000;
/// Two copies, of the last checkpoint and of the next.
const COPIES: u64 = 4;
const OLDEST_TESTED_KERNEL: [u32; 2] = [5, 10];
const ENOUGH_DESCRIPTORS: u64 = 4096;

#[derive(Default)]
pub struct Needs {
    pub heap_bytes: Option<u64>,
    /// What a scheduler has granted on each node.
    pub granted_bytes: Option<u64>,
    /// All the stores are in one directory.
    pub shares_disk: bool,
    /// Set if the second copy goes on the nodes' own disks: for how much memory on each they have room.
    pub room_in_mirrors: Option<u64>,
    /// The user has vouched for kernels that a job would otherwise refuse.
    pub trusts_kernels: bool,
    /// The user allows CPUs of several vendors.
    pub mixes_cpus: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Severity {
    /// The job would not run, or not finish.
    Fault,
    /// It would be slow, or might not survive a failure.
    Warning,
    Note,
}

/// Each finding, with the hosts that it is true of.
#[derive(Default)]
pub struct Diagnosis(BTreeMap<(Severity, String), Vec<String>>);

pub fn diagnose(chart: &Chart, needs: &Needs) -> Diagnosis {
    let mut found = Diagnosis::default();
    for (name, why) in &chart.absent {
        found.at(name, Fault, why);
    }
    for (name, whom) in &chart.cuts {
        let cure = "open the firewall between the nodes, and use addresses that all can reach";
        found.at(name, Fault, format!("cannot reach {whom}: {cure}"));
    }
    for row in &chart.rows {
        found.kernel(row, needs);
        found.limits(row, needs);
    }
    if !chart.rows.is_empty() {
        found.cpus(&chart.rows, needs);
        found.network(chart);
        found.memory(&chart.rows, needs);
        found.disks(&chart.rows, needs);
    }
    found
}

impl Diagnosis {
    pub fn is_fit(&self) -> bool {
        self.0.keys().all(|(severity, _)| *severity != Fault)
    }

    fn at(&mut self, host: &str, severity: Severity, text: impl Into<String>) {
        self.0.entry((severity, text.into())).or_default().push(host.into());
    }

    fn overall(&mut self, severity: Severity, text: impl Into<String>) {
        self.0.entry((severity, text.into())).or_default();
    }

    fn kernel(&mut self, Row { name, machine, .. }: &Row, needs: &Needs) {
        let extras = match &machine.kernel {
            Ok(extras) => extras,
            Err(why) => return self.at(name, Fault, format!("{why}: fix that, or leave it out")),
        };
        let version = Version::new(&machine.release, &machine.build);
        if version.may_lose_stores() {
            let text = "its kernel may on rare occasions lose a store (CVE-2025-37964)";
            if needs.trusts_kernels {
                self.at(name, Warning, format!("{text}, unless it has the fix, as you have said"));
            } else {
                let cure = format!(
                    "use {MENDED_KERNELS} or later, or set TESSELLATE_TRUST_KERNELS=1 if its \
                     vendor has given it the fix of 2026"
                );
                self.at(name, Fault, format!("{text}, so jobs refuse it: {cure}"));
            }
        }
        if *version.0 < OLDEST_TESTED_KERNEL[..] {
            let text = "its kernel passes the trial, but none before Linux 5.10 has been tested";
            self.at(name, Warning, format!("{text}: check an answer against a native run"));
        }
        let missing = [
            (!extras.huge_pages, "huge pages (Linux 6.3, and transparent_hugepage not `never`)"),
            (
                extras.huge_pages && !extras.fresh_huge_pages,
                "huge pages at first touch (Linux 6.14)",
            ),
            (!extras.batched_drops, "dropping many pages at once (Linux 6.13)"),
        ];
        for (_, feature) in missing.into_iter().filter(|(is_missing, _)| *is_missing) {
            self.at(name, Note, format!("would be faster with {feature}"));
        }
    }

    fn limits(&mut self, Row { name, machine, .. }: &Row, needs: &Needs) {
        if machine.strict_overcommit {
            let text = "large mappings may be refused: have vm.overcommit_memory set to 0";
            self.at(name, Warning, text);
        }
        if machine.forbids_ptrace {
            let text = "ptrace is forbidden, so a job that is launched here halts if it runs another \
                        program beside a checkpoint: allow it, or set TESSELLATE_TRUST_ROOM=1";
            self.at(name, Warning, text);
        }
        if let Some(limit) = machine.descriptors.filter(|&limit| limit < ENOUGH_DESCRIPTORS) {
            let cure = format!("raise `ulimit -Hn` to {ENOUGH_DESCRIPTORS}");
            self.at(name, Warning, format!("a node may open only {limit} files: {cure}"));
        }
        // A node minds its cgroup by itself, unless the scheduler has said what it may use.
        let assumed = needs.granted_bytes.map_or(0, guest_share);
        if let Some(limit) = machine.cgroup_bytes.filter(|&limit| limit < assumed) {
            let (limit, safe) = (size(limit), guest_share(limit) >> 20);
            let text = format!("its cgroup is killed at {limit}: add --memory-per-node {safe}M");
            self.at(name, Warning, text);
        }
    }

    fn cpus(&mut self, rows: &[Row], needs: &Needs) {
        let models = Vec::from_iter(rows.iter().map(|row| row.machine.cpu.clone()));
        let are_of_two_vendors =
            models.iter().any(|model| model.answer(0, 0)[1..] != models[0].answer(0, 0)[1..]);
        match cpu::common(&models) {
            Err(why) => {
                let cure = "choose machines of one kind, as with sbatch --constraint";
                self.overall(Fault, format!("{why}: {cure}"));
            }
            Ok(_) if are_of_two_vendors && !needs.mixes_cpus => {
                let cure = "use one vendor's, or set TESSELLATE_MIX_CPUS=1";
                self.overall(Fault, format!("jobs refuse CPUs of two vendors: {cure}"));
            }
            Ok(_) if models.iter().any(|model| model.leaves != models[0].leaves) => {
                self.overall(Note, "the CPUs differ: the program will see only what all have");
            }
            Ok(_) => {}
        }
        let most = rows.iter().map(|row| row.machine.cores).max().unwrap_or(0);
        for row in rows.iter().filter(|row| row.machine.cores == 1 || 2 * row.machine.cores <= most)
        {
            let (count, cure) = (row.machine.cores, "ask for whole nodes, or leave it out");
            self.at(&row.name, Warning, format!("has only {count} of the cores: {cure}"));
        }
    }

    fn network(&mut self, chart: &Chart) {
        for (name, link) in chart.rows.iter().filter_map(|row| Some((&row.name, row.link?))) {
            let cure = "use the fastest network's addresses, and idle nodes on one switch";
            if link.round_trip > SLOW_ROUND_TRIP {
                let text =
                    format!("a page from the next node takes over {SLOW_ROUND_TRIP:?}: {cure}");
                self.at(name, Warning, text);
            }
            if link.bytes_per_second < SLOW_LINK {
                let text =
                    format!("the link from the next node is under {}: {cure}", rate(SLOW_LINK));
                self.at(name, Warning, text);
            }
        }
        if let Some(link) = chart.launcher_link.filter(|link| link.bytes_per_second < SLOW_LINK) {
            let rate = rate(link.bytes_per_second);
            let text =
                format!("all files pass through this machine, at {rate}: launch from a node");
            self.overall(Warning, text);
        }
    }

    fn memory(&mut self, rows: &[Row], needs: &Needs) {
        let budget = |row| budget(row, rows, needs);
        let total = rows.iter().map(budget).sum();
        let after_loss = total - rows.iter().map(budget).max().unwrap_or(0);
        let text = format!("the nodes' memory holds a heap of {}", size(total));
        match needs.heap_bytes {
            Some(heap) if heap > total => self.overall(Fault, text + ": add nodes or memory"),
            Some(heap) if heap > after_loss && rows.len() > 1 => {
                self.overall(Warning, text + ", but too little if one is lost: add a node");
            }
            _ => self.overall(Note, text),
        }
    }

    fn disks(&mut self, rows: &[Row], needs: &Needs) {
        let mut disks = Vec::new();
        for Row { name, machine, .. } in rows {
            match &machine.disk {
                None => self.at(name, Warning, "keeps no checkpoints: start it with --store DIR"),
                Some(Err(why)) => {
                    self.at(name, Fault, format!("{why}: free space, or move the store"))
                }
                Some(Ok(disk)) => {
                    if disk.is_memory {
                        self.at(name, Warning, "its checkpoints would be in memory: choose a disk");
                    }
                    let is_twin =
                        |it: &&Disk| it.identity == disk.identity && it.machine != disk.machine;
                    if disks.iter().any(is_twin) {
                        let why = "it would share a store with another node";
                        self.at(name, Fault, format!("{why}: {}", tessellate_store::IF_CLONED));
                    }
                    disks.push(disk);
                }
            }
        }
        if rows.len() > 1 && BTreeSet::from_iter(disks.iter().map(|disk| &disk.machine)).len() < 2 {
            self.overall(Warning, "there will be no checkpoints: they need stores on two machines");
        } else if !disks.is_empty() {
            self.checkpoints(rows, &disks, needs);
        }
    }

    fn checkpoints(&mut self, rows: &[Row], disks: &[&Disk], needs: &Needs) {
        let count = disks.len() as u64;
        let least_free = disks.iter().map(|disk| disk.free_bytes).min().unwrap_or(0);
        // A heap fills the first nodes before it uses others, and each saves to its own disk.
        let holds_full_node =
            rows.iter().all(|row| budget(row, rows, needs) <= least_free / COPIES);
        let copies = if needs.room_in_mirrors.is_some() { COPIES / 2 } else { COPIES };
        let room =
            least_free / copies * if holds_full_node && !needs.shares_disk { count } else { 1 };
        let fullest = rows.iter().map(|row| budget(row, rows, needs)).max().unwrap_or(0);
        if let Some(each) = needs.room_in_mirrors.filter(|&each| each < fullest && count > 1) {
            let text = format!(
                "the nodes' own disks have room for the second copy of a heap of {}: for more, give \
                 --store DIR, or --job-dir-is-replicated if that is so",
                size(each)
            );
            match needs.heap_bytes {
                _ if each == 0 => self.overall(Fault, text),
                Some(heap) if heap > each => self.overall(Fault, text),
                _ => self.overall(Note, text),
            }
        }
        let text = format!("there is room for the checkpoints of a heap of {}", size(room));
        let Some(heap) = needs.heap_bytes else { return self.overall(Note, text) };
        if heap > room {
            return self.overall(Fault, text + ": choose a larger --store or --job-dir");
        }
        // A node writes its own share and another's, and sends its own once.
        let writes = disks.iter().map(|disk| disk.bytes_per_second / 2);
        let links = rows.iter().filter_map(|row| Some(row.link?.bytes_per_second));
        let seconds = (heap / count).div_ceil(writes.chain(links).min().unwrap_or(0).max(1));
        let advice = format!("use --checkpoint-every {}m", (10 * seconds).div_ceil(60));
        self.overall(Note, format!("a full checkpoint should take about {seconds} s: {advice}"));
    }
}

/// How much of a heap the node may hold.
fn budget(Row { machine, .. }: &Row, rows: &[Row], needs: &Needs) -> u64 {
    let neighbours = rows.iter().filter(|row| row.machine.boot_id == machine.boot_id);
    let usable = machine.available_bytes.min(machine.cgroup_bytes.unwrap_or(u64::MAX));
    guest_share((usable / neighbours.count() as u64).min(needs.granted_bytes.unwrap_or(u64::MAX)))
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const NAMED: usize = 4;
        for ((severity, text), hosts) in &self.0 {
            let label = ["fault", "warning", "note"][*severity as usize];
            match hosts.len() {
                0 => write!(f, "{label}"),
                1..=NAMED => write!(f, "{label}: {}", hosts.join(", ")),
                all => write!(f, "{label}: {} and {} more", hosts[..NAMED].join(", "), all - NAMED),
            }?;
            writeln!(f, ": {text}")?;
        }
        f.write_str(if self.is_fit() { "A job can run here." } else { "Fix the faults first." })
    }
}

#[cfg(test)]
mod tests;
