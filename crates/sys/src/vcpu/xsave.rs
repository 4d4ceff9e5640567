//! Moves vector registers between an XSAVE area in some CPU's layout and the portable one.

use std::fmt;
use std::ops::Range;

use tessellate_types::{CpuidAnswer, VectorState};

// The legacy area and the header are the same on every CPU.
const MXCSR: Range<usize> = 24..28;
const MXCSR_MASK: Range<usize> = 28..32;
const PRESENT: Range<usize> = 512..520;
const REST_OF_HEADER: Range<usize> = 520..576;
/// The bits of MXCSR that every vendor has.
const PORTABLE_MXCSR: u32 = 0xffff;

/// The component that each piece belongs to, and its place in the portable layout.
const PIECES: [(u32, Range<usize>); 7] = [
    (0, 0..24),      // x87 control
    (0, 32..160),    // x87 stack
    (1, 160..416),   // XMM
    (2, 576..832),   // upper halves of YMM
    (5, 1088..1152), // mask registers
    (6, 1152..1664), // upper halves of ZMM0-15
    (7, 1664..2688), // ZMM16-31
];

/// The CPU would refuse to load it, or lacks registers that hold something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidVectorState;

impl fmt::Display for InvalidVectorState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("this CPU cannot load the thread's vector registers")
    }
}

impl std::error::Error for InvalidVectorState {}

/// Where one CPU keeps each of [`PIECES`], if it has it.
pub struct Layout([Option<Range<usize>>; PIECES.len()]);

impl Layout {
    /// `describe` answers CPUID leaf 0xD for a component.
    pub fn new(xcr0: u64, describe: impl Fn(u32) -> CpuidAnswer) -> Layout {
        Layout(PIECES.map(|(component, portable)| {
            (xcr0 >> component & 1 == 1).then(|| {
                let start =
                    if component < 2 { portable.start } else { describe(component)[1] as _ };
                start..start + portable.len()
            })
        }))
    }

    pub fn export(&self, area: &[u8]) -> VectorState {
        let present = present(area) & VectorState::COMPONENTS;
        let VectorState(mut state) = VectorState::initial();
        for (bit, portable, native) in self.pieces() {
            if let Some(native) = native.filter(|_| present & bit != 0) {
                state[portable].copy_from_slice(&area[native]);
            }
        }
        state[MXCSR].copy_from_slice(&(mxcsr(area) & PORTABLE_MXCSR).to_le_bytes());
        state[MXCSR_MASK].copy_from_slice(&PORTABLE_MXCSR.to_le_bytes());
        state[PRESENT].copy_from_slice(&present.to_le_bytes());
        VectorState(state)
    }

    /// `None` if that would lose registers: those of AMX or of APX.
    pub fn export_all(&self, area: &[u8]) -> Option<VectorState> {
        const TILES_AND_APX: u64 = 0b111 << 17;
        (present(area) & TILES_AND_APX == 0).then(|| self.export(area))
    }

    /// If `area` could be loaded before, it can be afterwards. On an error it is unchanged.
    pub fn import(&self, state: &VectorState, area: &mut [u8]) -> Result<(), InvalidVectorState> {
        let state = &state.0;
        if !self.can_load(state) {
            return Err(InvalidVectorState);
        }
        let mut loaded = present(area) & !VectorState::COMPONENTS;
        for (bit, portable, native) in self.pieces() {
            if let Some(native) = native.filter(|_| present(state) & bit != 0) {
                area[native].copy_from_slice(&state[portable]);
                loaded |= bit;
            }
        }
        // Some kernels take MXCSR only along with the XMM registers, so those are always given.
        let (xmm, registers) = PIECES[2].clone();
        if loaded >> xmm & 1 == 0 {
            area[registers].fill(0);
        }
        area[MXCSR].copy_from_slice(&state[MXCSR]);
        area[PRESENT].copy_from_slice(&(loaded | 1 << xmm).to_le_bytes());
        Ok(())
    }

    fn can_load(&self, state: &[u8]) -> bool {
        let is_zero = |range: Range<usize>| state[range].iter().all(|&byte| byte == 0);
        state.len() == VectorState::SIZE
            && present(state) & !VectorState::COMPONENTS == 0
            && mxcsr(state) & !PORTABLE_MXCSR == 0
            && is_zero(REST_OF_HEADER)
            // A CPU may mark registers as present although the guest has never used them.
            && self.pieces().all(|(bit, portable, native)| {
                native.is_some() || present(state) & bit == 0 || is_zero(portable)
            })
    }

    fn pieces(&self) -> impl Iterator<Item = (u64, Range<usize>, Option<Range<usize>>)> {
        let pairs = PIECES.into_iter().zip(self.0.clone());
        pairs.map(|((component, portable), native)| (1 << component, portable, native))
    }
}

fn present(area: &[u8]) -> u64 {
    u64::from_le_bytes(area[PRESENT].try_into().unwrap())
}

fn mxcsr(area: &[u8]) -> u32 {
    u32::from_le_bytes(area[MXCSR].try_into().unwrap())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PKRU: u64 = 1 << 9;

    fn layout(xcr0: u64, offsets: [u32; 8]) -> Layout {
        Layout::new(xcr0, |component| [0, offsets[component as usize], 0, 0])
    }

    fn intel() -> Layout {
        layout(0x2e7, [0, 0, 576, 0, 0, 1088, 1152, 1664])
    }

    fn amd() -> Layout {
        layout(0x2e7, [0, 0, 576, 0, 0, 832, 896, 1408])
    }

    fn area(size: usize, present: u64, fill: impl Fn(usize) -> u8) -> Vec<u8> {
        let mut area: Vec<u8> = (0..size).map(fill).collect();
        area[MXCSR].copy_from_slice(&0x9fc0_u32.to_le_bytes());
        area[PRESENT].copy_from_slice(&present.to_le_bytes());
        area[REST_OF_HEADER].fill(0);
        area
    }

    #[test]
    fn registers_cross_from_amd_to_intel_and_back() {
        let on_amd = area(2440, 0xe7 | PKRU, |index| (index % 251) as u8);
        let state = amd().export(&on_amd);
        let mut on_intel = area(2696, PKRU, |_| 0xee);
        intel().import(&state, &mut on_intel).unwrap();

        assert_eq!(on_intel[..28], on_amd[..28]);
        assert_eq!(on_intel[32..416], on_amd[32..416]);
        assert_eq!(on_intel[576..832], on_amd[576..832]);
        assert_eq!(on_intel[1088..2688], on_amd[832..2432]);
        assert_eq!(present(&on_intel), 0xe7 | PKRU);
        // The kernel's own fields and the protection keys are left alone.
        assert!(on_intel[464..512].iter().chain(&on_intel[2688..]).all(|&byte| byte == 0xee));

        let mut back = area(2440, 0, |_| 0);
        amd().import(&intel().export(&on_intel), &mut back).unwrap();
        assert_eq!(amd().export(&back), state);
    }

    #[test]
    fn stale_bytes_of_absent_components_are_not_exported() {
        let state = intel().export(&area(2696, 0b11, |_| 0xee));
        assert!(state.0[576..].iter().all(|&byte| byte == 0));
    }

    #[test]
    fn a_cpu_without_avx_512_takes_those_registers_only_if_they_are_empty() {
        let small = layout(0b111, [0, 0, 576, 0, 0, 0, 0, 0]);
        let mut target = area(832, 0, |_| 0);
        let mut state = VectorState(area(VectorState::SIZE, 0xe7, |_| 0));
        assert_eq!(small.import(&state, &mut target), Ok(()));
        assert_eq!(present(&target), 0b111);
        state.0[2687] = 1;
        assert_eq!(small.import(&state, &mut target), Err(InvalidVectorState));
    }

    #[test]
    fn what_xrstor_would_refuse_changes_nothing() {
        let mut states = vec![VectorState(vec![]), VectorState(vec![0; 512])];
        for byte in [26, 513, 527, 575] {
            let mut state = VectorState::initial();
            state.0[byte] = 0x80;
            states.push(state);
        }
        let before = area(2696, 0xe7, |_| 0xee);
        for state in states {
            let mut after = before.clone();
            assert_eq!(intel().import(&state, &mut after), Err(InvalidVectorState));
            assert_eq!(after, before);
        }
    }
}
