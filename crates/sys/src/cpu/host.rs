//! The real CPU.

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;

use tessellate_types::{CpuModel, CpuidAnswer};

use crate::arch;

/// The leaves that a job's model is made from, with how many subleaves to ask for.
/// Each costs a trip to the hypervisor, so the rest are left out.
const LEAVES: [(u32, Option<u32>); 16] = [
    (0, None),
    (1, None),
    (2, None),       // Intel's caches, old style
    (4, Some(6)),    // Intel's caches
    (7, Some(2)),    // features
    (0xb, Some(3)),  // topology
    (0xd, Some(20)), // XSAVE
    (0x8000_0000, None),
    (0x8000_0001, None),
    (0x8000_0002, None), // name, in three parts
    (0x8000_0003, None),
    (0x8000_0004, None),
    (0x8000_0005, None), // AMD's caches, old style
    (0x8000_0006, None),
    (0x8000_0008, None),    // address sizes
    (0x8000_001d, Some(6)), // AMD's caches
];

/// Describes this machine's CPU. The answer does not depend on which core is asked.
pub fn detect() -> CpuModel {
    let [last_basic, last_extended] = [0, 0x8000_0000].map(|leaf| cpuid(leaf, 0)[0]);
    let mut leaves = Vec::new();
    for (leaf, subleaves) in LEAVES {
        if leaf <= last_basic || (0x8000_0000..=last_extended).contains(&leaf) {
            leaves.extend((0..subleaves.unwrap_or(1)).map(|subleaf| {
                (leaf, subleaves.map(|_| subleaf), without_core_id(leaf, cpuid(leaf, subleaf)))
            }));
        }
    }
    leaves.retain(|&(.., answer)| answer != [0; 4]);
    CpuModel { leaves, xcr0: xcr0(), can_mask: can_trap_cpuid(), uniform_xsave: true }
}

fn without_core_id(leaf: u32, [eax, ebx, ecx, edx]: CpuidAnswer) -> CpuidAnswer {
    match leaf {
        1 => [eax, ebx & 0x00ff_ffff, ecx, edx],
        0xb => [eax, ebx, ecx, 0],
        _ => [eax, ebx, ecx, edx],
    }
}

pub fn cpuid(leaf: u32, subleaf: u32) -> CpuidAnswer {
    let answer = __cpuid_count(leaf, subleaf);
    [answer.eax, answer.ebx, answer.ecx, answer.edx]
}

/// Zero if the kernel does not use XSAVE.
pub fn xcr0() -> u64 {
    const OSXSAVE: u32 = 1 << 27;
    if cpuid(1, 0)[2] & OSXSAVE == 0 {
        return 0;
    }
    let (low, high): (u32, u32);
    // SAFETY: the kernel has enabled the instruction.
    unsafe {
        asm!("xgetbv", in("ecx") 0, out("eax") low, out("edx") high, options(nomem, nostack))
    };
    u64::from(high) << 32 | u64::from(low)
}

pub fn has_fsgsbase() -> bool {
    const FSGSBASE: u64 = 1 << 1;
    // SAFETY: the call takes only a number.
    unsafe { libc::getauxval(libc::AT_HWCAP2) & FSGSBASE != 0 }
}

fn can_trap_cpuid() -> bool {
    // SAFETY: the call takes only numbers.
    let is_trapped = unsafe { libc::syscall(libc::SYS_arch_prctl, arch::GET_CPUID, 0) } == 0;
    set_cpuid_trapped(is_trapped)
}

/// For this thread and those that it starts. Returns whether the machine has the setting.
pub fn set_cpuid_trapped(trapped: bool) -> bool {
    // SAFETY: it is turned on only after the handler that answers the runtime's own `CPUID` is in.
    unsafe { libc::syscall(libc::SYS_arch_prctl, arch::SET_CPUID, u64::from(!trapped)) == 0 }
}

/// Called by the signal handler. If the runtime ran a trapped `CPUID`, gives it the true answer.
pub fn answer_host(info: &libc::siginfo_t, context: &mut libc::mcontext_t) -> bool {
    const OUTPUTS: [i32; 4] = [libc::REG_RAX, libc::REG_RBX, libc::REG_RCX, libc::REG_RDX];
    if (info.si_signo, info.si_code) != (libc::SIGSEGV, libc::SI_KERNEL) {
        return false;
    }
    let registers = &mut context.gregs;
    let code = registers[libc::REG_RIP as usize] as *const u8;
    // SAFETY: the CPU has just fetched these bytes. If instead `rip` is wild, the runtime has
    // crashed, and a second fault here reports that as well as the first would have.
    if unsafe { code.read_volatile() != 0x0f || code.add(1).read_volatile() != 0xa2 } {
        return false;
    }
    let [leaf, _, subleaf, _] = OUTPUTS.map(|register| registers[register as usize] as u32);
    set_cpuid_trapped(false);
    let answer = cpuid(leaf, subleaf);
    set_cpuid_trapped(true);
    for (register, value) in OUTPUTS.into_iter().zip(answer) {
        registers[register as usize] = value.into();
    }
    registers[libc::REG_RIP as usize] += 2;
    true
}
