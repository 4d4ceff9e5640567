//! The CPU that a guest can count on wherever its threads go.
//!
//! It has the first node's vendor, name and caches, which agree with each other as libraries expect,
//! and those features from a list that every node has. A feature is listed if its state is in
//! [`VectorState`] and it means the same on another machine. That leaves out AMX, APX, AVX10, MPX,
//! protection keys, shadow stacks, transactions, the invariant TSC and whatever comes next.
//!
//! If the nodes are all alike, `CPUID` is left untrapped. Of the features that then show, only APX
//! keeps state that a program can use without first asking the kernel, which we refuse.

use tessellate_types::{CpuModel, CpuidAnswer, VectorState};

const EAX: usize = 0;
const EBX: usize = 1;
const ECX: usize = 2;
const EDX: usize = 3;
const XSAVE: u32 = 0xd;
/// The one XSAVE component outside [`VectorState`] that a program can use without asking the kernel.
const APX: u64 = 1 << 19;

/// One register of one leaf, and its bits that may be shown.
struct Features {
    leaf: (u32, u32),
    register: usize,
    bits: &'static [(u32, &'static str)],
}

#[rustfmt::skip]
const FEATURES: [Features; 9] = [
    Features { leaf: (1, 0), register: ECX, bits: &[
        (0, "sse3"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"),
        (20, "sse4_2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (27, "osxsave"),
        (28, "avx"), (29, "f16c"), (30, "rdrand"),
    ] },
    Features { leaf: (1, 0), register: EDX, bits: &[
        (0, "fpu"), (4, "tsc"), (8, "cx8"), (15, "cmov"), (19, "clflush"), (23, "mmx"),
        (24, "fxsr"), (25, "sse"), (26, "sse2"),
    ] },
    Features { leaf: (7, 0), register: EBX, bits: &[
        (0, "fsgsbase"), (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (9, "erms"), (16, "avx512f"),
        (17, "avx512dq"), (18, "rdseed"), (19, "adx"), (21, "avx512ifma"), (23, "clflushopt"),
        (24, "clwb"), (28, "avx512cd"), (29, "sha_ni"), (30, "avx512bw"), (31, "avx512vl"),
    ] },
    Features { leaf: (7, 0), register: ECX, bits: &[
        (1, "avx512vbmi"), (6, "avx512_vbmi2"), (8, "gfni"), (9, "vaes"), (10, "vpclmulqdq"),
        (11, "avx512_vnni"), (12, "avx512_bitalg"), (14, "avx512_vpopcntdq"),
    ] },
    Features { leaf: (7, 0), register: EDX, bits: &[
        (4, "fsrm"), (8, "avx512_vp2intersect"), (14, "serialize"), (23, "avx512_fp16"),
    ] },
    Features { leaf: (7, 1), register: EAX, bits: &[
        (4, "avx_vnni"), (5, "avx512_bf16"), (23, "avx_ifma"),
    ] },
    Features { leaf: (XSAVE, 1), register: EAX, bits: &[
        (0, "xsaveopt"), (1, "xsavec"), (2, "xgetbv1"),
    ] },
    Features { leaf: (0x8000_0001, 0), register: ECX, bits: &[
        (0, "lahf_lm"), (5, "abm"), (6, "sse4a"), (8, "3dnowprefetch"),
    ] },
    Features { leaf: (0x8000_0001, 0), register: EDX, bits: &[
        (11, "syscall"), (20, "nx"), (27, "rdtscp"), (29, "lm"),
    ] },
];

impl Features {
    fn of(&self, model: &CpuModel) -> u32 {
        let listed = self.bits.iter().fold(0, |mask, (bit, _)| mask | 1 << bit);
        model.answer(self.leaf.0, self.leaf.1)[self.register] & listed
    }
}

/// The model for a job on these nodes, or why no thread could move between them safely.
pub fn common(nodes: &[CpuModel]) -> Result<CpuModel, String> {
    let first = nodes.first().ok_or("a job needs at least one node")?;
    let cannot_mask = nodes.iter().position(|node| !node.can_mask);
    if let (Some(node), Some(difference)) = (cannot_mask, what_must_be_hidden(nodes)) {
        return Err(format!("{difference}, and node {node} cannot trap CPUID to hide that"));
    }

    let xcr0 = nodes.iter().fold(VectorState::COMPONENTS, |all, node| all & node.xcr0);
    let mut leaves: Vec<_> = (first.leaves.iter())
        .filter(|(leaf, ..)| *leaf != XSAVE)
        .map(|&(leaf, subleaf, answer)| (leaf, subleaf, description(leaf, subleaf, answer)))
        .chain(xsave_leaves(nodes, xcr0))
        .collect();
    for (leaf, subleaf, answer) in &mut leaves {
        for features in FEATURES.iter().filter(|word| word.leaf == (*leaf, subleaf.unwrap_or(0))) {
            answer[features.register] |= nodes.iter().fold(!0, |all, node| all & features.of(node));
        }
    }
    let uniform_xsave = nodes.iter().all(|node| xsave_layout(node) == xsave_layout(first));
    let are_alike =
        nodes.iter().all(|node| (&node.leaves, node.xcr0) == (&first.leaves, first.xcr0));
    let can_mask = cannot_mask.is_none() && (!are_alike || first.xcr0 & APX != 0);
    Ok(CpuModel { leaves, xcr0, can_mask, uniform_xsave })
}

/// The model for a job that has been shown `former`, and now goes on with these nodes.
pub fn carry_over(former: &CpuModel, nodes: &[CpuModel]) -> Result<CpuModel, String> {
    let present = common(nodes)?;
    let missing = FEATURES.iter().find_map(|features| {
        let lost = features.of(former) & !features.of(&present);
        features.bits.iter().find(|(bit, _)| lost >> bit & 1 == 1).map(|(_, name)| *name)
    });
    if let Some(feature) = missing {
        return Err(format!("the job may be using {feature}, which a node's CPU lacks"));
    }
    let is_laid_out_alike = present.uniform_xsave && xsave_layout(&present) == xsave_layout(former);
    let needs_more_room = present.answer(XSAVE, 0)[EBX] > former.answer(XSAVE, 0)[EBX];
    if former.xcr0 & !present.xcr0 != 0
        || needs_more_room
        || (former.uniform_xsave && !is_laid_out_alike)
    {
        return Err("a node's CPU does not save registers as the job's former ones did".into());
    }
    if (&present.leaves, present.xcr0) == (&former.leaves, former.xcr0) {
        Ok(CpuModel { uniform_xsave: former.uniform_xsave, ..present })
    } else if nodes.iter().all(|node| node.can_mask) {
        Ok(CpuModel { can_mask: true, ..former.clone() })
    } else {
        Err("the nodes' CPUs differ from the job's former ones, and cannot hide that".into())
    }
}

/// A reason why the guest may not be shown each node's CPU as it is.
fn what_must_be_hidden(nodes: &[CpuModel]) -> Option<String> {
    nodes.iter().enumerate().find_map(|(index, node)| {
        if node.xcr0 & APX != 0 {
            return Some(format!("node {index} has APX registers, which cannot be moved"));
        }
        let feature = FEATURES.iter().find_map(|features| {
            let differing = features.of(node) ^ features.of(&nodes[0]);
            features.bits.iter().find(|(bit, _)| differing >> bit & 1 == 1).map(|(_, name)| *name)
        });
        let differs = |view: fn(&CpuModel) -> Vec<u32>| view(node) != view(&nodes[0]);
        let what = feature
            .or(differs(unlisted_instructions).then_some("their instruction sets"))
            .or(differs(vendor).then_some("their vendor"))
            .or(differs(xsave_layout).then_some("how they save registers"))
            .or(differs(|node| vec![node.answer(XSAVE, 0)[EBX]]).then_some("their XSAVE size"))?;
        Some(format!("the CPUs of node 0 and node {index} differ in {what}"))
    })
}

/// The words where vendors announce instructions. Unmasked, the guest sees every bit of them.
fn unlisted_instructions(model: &CpuModel) -> Vec<u32> {
    let words = [(7, 0, EBX), (7, 0, ECX), (7, 1, EAX), (7, 1, EDX), (0x8000_0001, 0, ECX)];
    words.map(|(leaf, subleaf, register)| model.answer(leaf, subleaf)[register]).to_vec()
}

fn vendor(model: &CpuModel) -> Vec<u32> {
    model.answer(0, 0)[EBX..].to_vec()
}

/// The offset of each component that the C library saves, or zero if it is off.
fn xsave_layout(model: &CpuModel) -> Vec<u32> {
    let offset = |part: u32| model.answer(XSAVE, part)[EBX] * (model.xcr0 >> part & 1) as u32;
    (2..8).map(offset).collect()
}

/// What is left of one of the first node's answers when every feature is taken out.
fn description(leaf: u32, subleaf: Option<u32>, [eax, ebx, ecx, edx]: CpuidAnswer) -> CpuidAnswer {
    // These two say how to read the other descriptions.
    const HAS_CORE_COUNT: u32 = 1 << 28;
    const HAS_CACHE_LEAF: u32 = 1 << 22;
    match (leaf, subleaf) {
        (0, _) => [eax.min(XSAVE), ebx, ecx, edx],
        (1, _) => [eax, ebx, 0, edx & HAS_CORE_COUNT],
        (7, Some(0)) => [eax.min(1), 0, 0, 0],
        (7, _) => [0; 4],
        (0x8000_0000, _) => [eax.min(0x8000_001d), ebx, ecx, edx],
        (0x8000_0001, _) => [eax, 0, ecx & HAS_CACHE_LEAF, 0],
        (0x8000_0008, _) => [eax, 0, ecx, 0],
        _ => [eax, ebx, ecx, edx],
    }
}

/// `XSAVE` cannot be trapped, and writes whatever the node that runs it has, hidden or not.
/// So a buffer that is sized from these leaves must be large enough for any node.
fn xsave_leaves(nodes: &[CpuModel], xcr0: u64) -> Vec<(u32, Option<u32>, CpuidAnswer)> {
    let largest = |subleaf| {
        let answers = nodes.iter().map(|node| node.answer(XSAVE, subleaf));
        answers.fold([0; 4], |most, next| std::array::from_fn(|i| next[i].max(most[i])))
    };
    let leaves = (0..64).map(|subleaf| match (subleaf, largest(subleaf)) {
        (0, [_, size, most, _]) => (subleaf, [xcr0 as u32, size, most, 0]),
        (1, [_, compact_size, ..]) => (subleaf, [0, compact_size, 0, 0]),
        (_, component) => (subleaf, component),
    });
    let leaves = leaves.filter(|&(subleaf, answer)| subleaf < 2 || answer != [0; 4]);
    leaves.map(|(subleaf, answer)| (XSAVE, Some(subleaf), answer)).collect()
}
