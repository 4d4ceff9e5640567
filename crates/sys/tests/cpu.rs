//! Clusters of made-up CPUs, with the bits and sizes that matter taken from the vendors' manuals.

use tessellate_sys::cpu::{carry_over, common, detect};
use tessellate_types::{CpuModel, CpuidAnswer};

const AVX2: u32 = 1 << 5;
const RTM: u32 = 1 << 11;
const AVX512F: u32 = 1 << 16;
const AMX_TILE: u32 = 1 << 24;

fn cpu(vendor: u32, leaf_7: CpuidAnswer, xcr0: u64, size: u32, offsets: &[u32]) -> CpuModel {
    let mut leaves = vec![
        (0, None, [0x20, vendor, 0, 0]),
        (4, Some(0), [vendor; 4]),
        (7, Some(0), leaf_7),
        (0xd, Some(0), [xcr0 as u32, size, size, 0]),
    ];
    let components = [(2, 256), (5, 64), (6, 512), (7, 1024)].into_iter().zip(offsets);
    leaves.extend(components.map(|((part, len), &offset)| (0xd, Some(part), [len, offset, 0, 0])));
    CpuModel { leaves, xcr0, can_mask: true, uniform_xsave: true }
}

fn sapphire_rapids() -> CpuModel {
    cpu(1, [2, AVX2 | RTM | AVX512F, 0, AMX_TILE], 0x602e7, 11008, &[576, 1088, 1152, 1664])
}

fn zen_4() -> CpuModel {
    cpu(2, [1, AVX2 | AVX512F, 0, 0], 0x2e7, 2440, &[576, 832, 896, 1408])
}

fn zen_2() -> CpuModel {
    cpu(2, [0, AVX2, 0, 0], 0x207, 896, &[576])
}

fn unmaskable(model: CpuModel) -> CpuModel {
    CpuModel { can_mask: false, ..model }
}

#[test]
fn the_guest_sees_only_what_every_node_has_and_we_can_carry() {
    let job = common(&[sapphire_rapids(), zen_4()]).unwrap();
    assert_eq!(job.answer(7, 0), [1, AVX2 | AVX512F, 0, 0]);
    assert_eq!((job.xcr0, job.can_mask, job.uniform_xsave), (0xe7, true, false));
    assert_eq!(common(&[sapphire_rapids()]).unwrap().answer(7, 0), job.answer(7, 0));
    assert_eq!(common(&[zen_4(), zen_2()]).unwrap().answer(7, 0), [1, AVX2, 0, 0]);
}

#[test]
fn vendor_and_caches_come_from_one_node() {
    let job = common(&[zen_4(), sapphire_rapids()]).unwrap();
    assert_eq!((job.answer(0, 0), job.answer(4, 0)), ([0xd, 2, 0, 0], [2; 4]));
}

#[test]
fn save_areas_fit_the_largest_node_even_for_hidden_registers() {
    let job = common(&[zen_2(), zen_4(), sapphire_rapids()]).unwrap();
    assert_eq!(job.answer(0xd, 0), [0b111, 11008, 11008, 0]);
    assert_eq!(job.answer(0xd, 7), [1024, 1664, 0, 0]);
}

#[test]
fn like_nodes_need_no_trap_unless_they_have_apx() {
    let job = common(&[zen_4(), zen_4()]).unwrap();
    assert_eq!((job.can_mask, job.uniform_xsave), (false, true));
    assert!(common(&[unmaskable(zen_4()), zen_4()]).is_ok());
    assert!(!common(&[detect(), detect()]).unwrap().leaves.is_empty());

    let apx = CpuModel { xcr0: 1 << 19 | 0xe7, ..sapphire_rapids() };
    assert!(common(std::slice::from_ref(&apx)).unwrap().can_mask);
    assert!(common(&[unmaskable(apx)]).unwrap_err().contains("APX"));
}

#[test]
fn a_difference_that_cannot_be_hidden_is_refused_by_name() {
    assert_eq!(
        common(&[zen_4(), unmaskable(zen_2())]).unwrap_err(),
        "the CPUs of node 0 and node 1 differ in avx512f, and node 1 cannot trap CPUID to hide that"
    );
    let mut without_tsx = unmaskable(sapphire_rapids());
    without_tsx.leaves[2].2[1] &= !RTM;
    assert!(common(&[sapphire_rapids(), without_tsx]).unwrap_err().contains("instruction sets"));
}

#[test]
fn a_job_goes_on_only_with_nodes_that_have_the_features_that_it_saw() {
    let former = common(&[zen_4(), zen_4()]).unwrap();
    assert_eq!(carry_over(&former, &[zen_4()]).unwrap().leaves, former.leaves);
    for nodes in [&[zen_2()][..], &[zen_4(), zen_2()]] {
        assert_eq!(
            carry_over(&former, nodes).unwrap_err(),
            "the job may be using avx512f, which a node's CPU lacks"
        );
    }
    // Nor does it see more when the node that had fewer has gone.
    let former = common(&[zen_4(), zen_2()]).unwrap();
    assert_eq!(carry_over(&former, &[zen_4()]).unwrap().answer(7, 0)[1], AVX2);
}
