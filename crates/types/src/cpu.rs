use serde::{Deserialize, Serialize};

use crate::{Addr, JobTime};

/// In bytes.
pub const LONGEST_INSTRUCTION: usize = 15;
/// Code may keep data this far below its stack pointer.
pub const RED_ZONE: u64 = 128;

/// The job's time-stamp counter, for when its nodes' own ones may differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CycleCounter {
    /// The kernel under which all of the job has run so far, if there is only one.
    pub only_boot: Option<[u8; 16]>,
    /// When the job clock read zero.
    pub at_zero: u64,
    /// Zero until it has been measured.
    pub ticks_per_ms: u64,
}

impl CycleCounter {
    pub fn at(self, time: JobTime) -> u64 {
        let ticks = u128::from(time.0) * u128::from(self.ticks_per_ms) / 1_000_000;
        self.at_zero.wrapping_add(ticks as u64)
    }
}

/// Which instructions some code has, of those that would tell it where it really runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Telltales(pub u8);

impl Telltales {
    pub const RDTSC: Telltales = Telltales(1);
    pub const RDTSCP: Telltales = Telltales(2);
    pub const RDPID: Telltales = Telltales(4);
    /// An address in the vsyscall page.
    pub const VSYSCALL: Telltales = Telltales(8);
    /// Not in the code, but as much for every node to know: some process has set terms for new mappings.
    pub const MEMORY_TERMS: Telltales = Telltales(16);
    /// Code that cannot be searched beforehand, and may read the counter in either way.
    pub const GENERATED: Telltales = Telltales(32);
    /// Not in the code either: the user says that no core's number changes the answer.
    pub const ANY_CORE: Telltales = Telltales(64);

    pub fn has(self, other: Telltales) -> bool {
        self.0 & other.0 != 0
    }
}

impl FromIterator<Telltales> for Telltales {
    fn from_iter<I: IntoIterator<Item = Telltales>>(all: I) -> Telltales {
        Telltales(all.into_iter().fold(0, |sum, it| sum | it.0))
    }
}

/// A stopped thread's general registers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registers {
    pub rax: u64,
    pub rbx: u64,
    pub rcx: u64,
    pub rdx: u64,
    pub rsi: u64,
    pub rdi: u64,
    pub rbp: u64,
    pub rsp: u64,
    pub r8: u64,
    pub r9: u64,
    pub r10: u64,
    pub r11: u64,
    pub r12: u64,
    pub r13: u64,
    pub r14: u64,
    pub r15: u64,
    pub rip: u64,
    pub rflags: u64,
    pub fs_base: u64,
    pub gs_base: u64,
}

impl Registers {
    /// The sixteen general-purpose registers.
    pub fn general(&self) -> [u64; 16] {
        let Registers { rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, .. } = *self;
        let Registers { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *self;
        [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
    }

    /// In the same order, which is that of their numbers.
    pub fn general_mut(&mut self) -> [&mut u64; 16] {
        let Registers {
            rax,
            rbx,
            rcx,
            rdx,
            rsi,
            rdi,
            rbp,
            rsp,
            r8,
            r9,
            r10,
            r11,
            r12,
            r13,
            r14,
            r15,
            ..
        } = self;
        [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
    }

    /// As Linux lays them out in a signal frame.
    #[rustfmt::skip]
    pub fn in_frame_order(&mut self) -> [&mut u64; 18] {
        let Registers {
            r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags, ..
        } = self;
        [r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags]
    }
}

/// x87, SSE, AVX and AVX-512 registers, in a form that does not depend on the CPU's vendor.
///
/// It is an uncompacted XSAVE area with Intel's offsets, whichever CPU it came from, so it can be
/// put in a guest's signal frame as it is. Components that are absent from its header are zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorState(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl VectorState {
    pub const SIZE: usize = 2688;
    /// The XSAVE components that it can hold.
    pub const COMPONENTS: u64 = 0b1110_0111;

    /// As at the start of a program or a signal handler.
    pub fn initial() -> VectorState {
        let mut area = vec![0; VectorState::SIZE];
        area[0..2].copy_from_slice(&0x037f_u16.to_le_bytes()); // x87 control word
        area[24..28].copy_from_slice(&0x1f80_u32.to_le_bytes()); // MXCSR
        VectorState(area)
    }
}

/// Something that a guest instruction did which Linux would answer with a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exception {
    pub signal: i32,
    /// `si_code`.
    pub code: i32,
    pub addr: Addr,
    /// The CPU's vector number and error code, which a signal frame reports.
    pub trap_number: u64,
    pub error_code: u64,
}

/// The answer to one `CPUID` query: EAX, EBX, ECX and EDX.
pub type CpuidAnswer = [u32; 4];

/// What a CPU says about itself; or, for a job, what the guest is told on every node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuModel {
    /// Leaf, subleaf and answer. A leaf that ignores its subleaf is listed once, with `None`.
    pub leaves: Vec<(u32, Option<u32>, CpuidAnswer)>,
    /// The XSAVE components that the kernel has enabled.
    pub xcr0: u64,
    /// Whether `CPUID` can be trapped, and so whether features can be hidden. For a job, whether it
    /// is: that slows every thread switch, so it is done only where there is something to hide.
    pub can_mask: bool,
    /// Whether `XSAVE` lays registers out in the same way on every node.
    pub uniform_xsave: bool,
}

impl CpuModel {
    /// What `CPUID` gives. Leaves that are not listed are all zeroes.
    pub fn answer(&self, leaf: u32, subleaf: u32) -> CpuidAnswer {
        let mut leaves = self.leaves.iter();
        let found =
            leaves.find(|entry| entry.0 == leaf && entry.1.is_none_or(|sub| sub == subleaf));
        found.map_or([0; 4], |entry| entry.2)
    }
}
