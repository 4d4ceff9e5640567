//! `/proc/cpuinfo`, from the same answers that the guest gets from `CPUID`.

use std::ops::Range;

use tessellate_linux::Cluster;
use tessellate_types::{CpuModel, CpuidAnswer};

const EAX: usize = 0;
const EBX: usize = 1;
const ECX: usize = 2;
const EDX: usize = 3;

/// Linux's names for the features that a program can use: the leaf, the register, and one word for
/// each bit from the lowest. A dash is a bit that we do not name.
const FLAGS: [(u32, usize, &str); 7] = [
    (1, EDX, "fpu - - - tsc - - - cx8 - - - - - - cmov - - - clflush - - - mmx fxsr sse sse2"),
    (0x8000_0001, EDX, "- - - - - - - - - - - syscall - - - - - - - - nx - - - - - - rdtscp - lm"),
    (
        1,
        ECX,
        "pni pclmulqdq - - - - - - - ssse3 - - fma cx16 - - - - - sse4_1 sse4_2 - movbe popcnt - \
         aes xsave - avx f16c rdrand",
    ),
    (0x8000_0001, ECX, "lahf_lm - - - - abm sse4a - 3dnowprefetch"),
    (
        7,
        EBX,
        "fsgsbase - - bmi1 hle avx2 - - bmi2 erms - rtm - - - - avx512f avx512dq rdseed adx - \
         avx512ifma - clflushopt clwb - - - avx512cd sha_ni avx512bw avx512vl",
    ),
    (
        7,
        ECX,
        "- avx512vbmi - - - - avx512_vbmi2 - gfni vaes vpclmulqdq avx512_vnni avx512_bitalg - \
         avx512_vpopcntdq",
    ),
    (7, EDX, "- - - - fsrm"),
];

fn leaf(model: &CpuModel, wanted: u32) -> CpuidAnswer {
    let mut leaves = model.leaves.iter();
    let found = leaves.find(|(leaf, subleaf, _)| *leaf == wanted && subleaf.unwrap_or(0) == 0);
    found.map(|(_, _, answer)| *answer).unwrap_or_default()
}

fn spelled(words: impl IntoIterator<Item = u32>) -> String {
    let bytes: Vec<u8> = words.into_iter().flat_map(u32::to_le_bytes).collect();
    String::from_utf8_lossy(&bytes).trim_matches(['\0', ' ']).to_owned()
}

fn flags(model: &CpuModel) -> String {
    let present = FLAGS.iter().flat_map(|&(number, register, names)| {
        let bits = leaf(model, number)[register];
        let names = names.split(' ').enumerate();
        names.filter(move |&(bit, name)| name != "-" && bits >> bit & 1 == 1).map(|(_, name)| name)
    });
    present.collect::<Vec<_>>().join(" ")
}

pub fn cpuinfo(cluster: &Cluster) -> String {
    let (model, cpus) = (&cluster.cpu_model, cluster.cpus);
    let vendor = spelled([EBX, EDX, ECX].map(|register| leaf(model, 0)[register]));
    let name = spelled((0x8000_0002..=0x8000_0004).flat_map(|number| leaf(model, number)));
    let nibble = |index: u32| leaf(model, 1)[EAX] >> (4 * index) & 0xf;
    let (stepping, number) = (nibble(0), nibble(4) << 4 | nibble(1));
    let family = nibble(2) + (nibble(6) << 4 | nibble(5));
    let flags = flags(model);
    let describe = |cpu| {
        format!(
            "processor\t: {cpu}\nvendor_id\t: {vendor}\ncpu family\t: {family}\n\
             model\t\t: {number}\nmodel name\t: {name}\nstepping\t: {stepping}\n\
             physical id\t: 0\nsiblings\t: {cpus}\ncore id\t\t: {cpu}\ncpu cores\t: {cpus}\n\
             apicid\t\t: {cpu}\nfpu\t\t: yes\nflags\t\t: {flags}\nclflush size\t: 64\n\
             cache_alignment\t: 64\n\n"
        )
    };
    (0..cpus).map(describe).collect()
}

/// All of `count` CPUs, as a range.
pub fn list(count: u32) -> String {
    list_of(&Vec::from_iter(0..count))
}

pub fn list_of(cores: &[u32]) -> String {
    let runs = cores.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        only => only[0].to_string(),
    });
    Vec::from_iter(runs).join(",")
}

/// Some of `count` CPUs, as words of hexadecimal with the highest first.
pub fn mask(members: Range<u32>, count: u32) -> String {
    mask_of(|core| members.contains(&core), count)
}

pub fn mask_of(is_member: impl Fn(u32) -> bool, count: u32) -> String {
    let word = |index: u32| {
        let bits = (0..32).filter(|bit| is_member(index * 32 + bit));
        let digits = (count - index * 32).min(32).div_ceil(4) as usize;
        format!("{:0digits$x}", bits.map(|bit| 1_u32 << bit).sum::<u32>())
    };
    (0..count.div_ceil(32)).rev().map(word).collect::<Vec<_>>().join(",")
}
