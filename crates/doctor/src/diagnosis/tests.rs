//! Faults that one host cannot stage. The command line's tests stage the others.

use super::*;
use crate::kernel::Extras;
use crate::link::Link;
use crate::machine::Machine;

const GIB: u64 = 1 << 30;

fn healthy(number: usize) -> Row {
    let name = format!("n{number}");
    let (free_bytes, bytes_per_second) = (380 * GIB, GIB);
    let disk = Disk {
        machine: name.clone(),
        identity: name.clone(),
        free_bytes,
        is_memory: false,
        bytes_per_second,
    };
    let machine = Machine {
        release: "6.18".into(),
        build: String::new(),
        boot_id: name.clone(),
        kernel: Ok(Extras { huge_pages: true, fresh_huge_pages: true, batched_drops: true }),
        cpu: tessellate_types::CpuModel { can_mask: true, ..cpu::detect() },
        cores: 8,
        available_bytes: 100 * GIB,
        cgroup_bytes: None,
        strict_overcommit: false,
        forbids_ptrace: false,
        descriptors: None,
        disk: Some(Ok(disk)),
    };
    let link = Link { round_trip: Duration::from_micros(100), bytes_per_second };
    Row { address: name.clone(), name, machine, link: Some(link) }
}

fn findings(needs: Needs, spoil: impl Fn(&mut Machine)) -> String {
    let mut chart = Chart { rows: (0..4).map(healthy).collect(), ..Chart::default() };
    spoil(&mut chart.rows[2].machine);
    diagnose(&chart, &needs).to_string()
}

fn heap(gibibytes: u64) -> Needs {
    Needs { heap_bytes: Some(gibibytes * GIB), ..Needs::default() }
}

#[test]
fn healthy_machines_get_only_notes() {
    assert_eq!(
        findings(heap(96), |_| ()),
        "note: a full checkpoint should take about 48 s: use --checkpoint-every 8m\n\
         note: the nodes' memory holds a heap of 340 GiB\nA job can run here."
    );
}

#[test]
fn an_older_cpu_is_a_fault_only_if_it_cannot_be_hidden() {
    let older = |can_mask| {
        findings(Needs::default(), |machine| {
            machine.cpu.leaves.iter_mut().filter(|it| it.0 == 1).for_each(|it| it.2[2] &= !1);
            machine.cpu.can_mask = can_mask;
        })
    };
    assert!(older(true).starts_with("note: the CPUs differ"), "{}", older(true));
    assert!(older(false).starts_with("fault: ") && older(false).contains("node 2"));
}

#[test]
fn memory_must_outlast_a_node_and_respect_a_cgroup() {
    assert!(findings(heap(300), |_| ()).contains("too little if one is lost"));
    let confined = findings(heap(300), |machine| machine.cgroup_bytes = Some(20 * GIB));
    assert!(confined.starts_with("fault: the nodes' memory holds a heap of 272 GiB"), "{confined}");
    assert!(!confined.contains("cgroup"), "{confined}");
    let granted = Needs { granted_bytes: Some(100 * GIB), ..Needs::default() };
    let misled = findings(granted, |machine| machine.cgroup_bytes = Some(20 * GIB));
    assert!(misled.contains("n2: its cgroup is killed at 20 GiB: add --memory-per-node 17408M"));
}

#[test]
fn a_shared_disk_is_counted_once() {
    let shared = findings(Needs { shares_disk: true, ..heap(96) }, |_| ());
    assert!(shared.starts_with("fault: there is room for the checkpoints of a heap of 95 GiB"));
}

#[test]
fn each_disk_must_hold_a_full_node_unless_the_heap_is_smaller() {
    let shrink = |machine: &mut Machine| {
        machine.disk.as_mut().unwrap().as_mut().unwrap().free_bytes = 100 * GIB;
    };
    let room = "fault: there is room for the checkpoints of a heap of 25 GiB";
    assert!(findings(heap(26), shrink).starts_with(room));
    assert!(findings(heap(25), shrink).starts_with("note"));
}

#[test]
fn an_untested_kernel_is_a_warning() {
    let on = |release: &str| findings(heap(1), |machine| machine.release = release.into());
    assert!(on("4.18.0-513.el8.x86_64").starts_with("warning: n2: its kernel"));
    assert!(on("5.14.0-427.el9.x86_64").starts_with("note"));
    let debians = |it: &mut Machine| {
        (it.release, it.build) = ("6.1.0-61-amd64".into(), "#1 SMP Debian 6.1.180-1".into())
    };
    assert!(findings(heap(1), debians).starts_with("note"));
}

#[test]
fn a_kernel_that_may_skip_a_flush_is_named() {
    let is_named = |release: &str, build: &str| {
        let spoil = |it: &mut Machine| (it.release, it.build) = (release.into(), build.into());
        findings(heap(1), spoil).contains("CVE-2025-37964")
    };
    assert!(
        ["6.6.91", "6.12.96+deb13-amd64", "6.14.0-15-generic"].map(|it| is_named(it, "#1"))
            == [true; 3]
    );
    assert!(["6.6.145", "6.8.0-41-generic", "6.14.7"].map(|it| is_named(it, "#1")) == [false; 3]);
    assert!(is_named("6.1.0-33-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.133-1 (2025-04-10)"));
    assert!(!is_named("6.1.0-31-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.128-1 (2025-02-07)"));
}

#[test]
fn what_a_job_would_refuse_is_a_fault_until_the_user_allows_it() {
    let old_kernel: fn(&mut Machine) = |it| it.release = "6.6.91".into();
    let other_vendor: fn(&mut Machine) = |it| {
        let (.., answer) = it.cpu.leaves.iter_mut().find(|(leaf, ..)| *leaf == 0).unwrap();
        answer[1] ^= 1;
    };
    for (spoil, variable, allowing) in [
        (old_kernel, "TESSELLATE_TRUST_KERNELS", Needs { trusts_kernels: true, ..heap(1) }),
        (other_vendor, "TESSELLATE_MIX_CPUS", Needs { mixes_cpus: true, ..heap(1) }),
    ] {
        let refused = findings(heap(1), spoil);
        assert!(refused.starts_with("fault") && refused.contains(variable), "{refused}");
        assert!(findings(allowing, spoil).ends_with("A job can run here."));
    }
}
