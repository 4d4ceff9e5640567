//! Refuses machines on which a program could give a wrong answer, unless the user vouches for them.

use anyhow::{Result, bail};
use tessellate_types::CpuModel;
use tessellate_types::kernel::MENDED_KERNELS;
use tessellate_wire::NodeReport;

use crate::Recipe;

const TRUST_KERNELS: &str = "TESSELLATE_TRUST_KERNELS";
const MIX_CPUS: &str = "TESSELLATE_MIX_CPUS";

/// `former` is the CPU that the job has been shown, if it has run.
pub fn check(
    recipe: &Recipe,
    addresses: &[String],
    reports: &[NodeReport],
    former: Option<&CpuModel>,
) -> Result<()> {
    // The job's own environment is what a standby has.
    let is_set = |name: &str| {
        std::env::vars_os().chain(recipe.env.iter().cloned()).any(|it| it.0 == name && it.1 == "1")
    };
    if let Some(place) = reports.iter().position(|it| it.may_lose_stores)
        && !is_set(TRUST_KERNELS)
    {
        bail!(
            "the kernel of {} may lose a store (CVE-2025-37964): use {MENDED_KERNELS} or \
             later, or set {TRUST_KERNELS}=1 if its vendor has given it the fix of 2026",
            addresses[place]
        );
    }
    if let Some(place) = of_another_vendor(reports.iter().map(|it| &it.cpu_model), former)
        && !is_set(MIX_CPUS)
    {
        bail!(
            "the CPU of {} is of another vendor than the job's, so some instructions give other \
             results there: use one vendor's, or set {MIX_CPUS}=1",
            addresses[place]
        );
    }
    Ok(())
}

/// Vendors differ in how `RCPPS` and its like round, and in where `XSAVE` puts registers. Neither can be trapped.
fn of_another_vendor<'a>(
    mut nodes: impl Iterator<Item = &'a CpuModel>,
    mut first: Option<&'a CpuModel>,
) -> Option<usize> {
    nodes.position(|it| it.answer(0, 0)[1..] != first.get_or_insert(it).answer(0, 0)[1..])
}

#[test]
fn a_job_keeps_to_the_vendor_that_it_began_with() {
    let [old, new, other] = [(0xd, 1), (0x20, 1), (0xd, 2)].map(|(last_leaf, vendor)| CpuModel {
        leaves: vec![(0, None, [last_leaf, vendor, 0, 0])],
        xcr0: 7,
        can_mask: true,
        uniform_xsave: true,
    });
    assert_eq!(of_another_vendor([&old, &new].into_iter(), None), None);
    assert_eq!(of_another_vendor([&old, &new, &other].into_iter(), None), Some(2));
    assert_eq!(of_another_vendor([&other, &other].into_iter(), Some(&old)), Some(0));
}
