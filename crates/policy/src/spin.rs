//! Telling a thread that spins from one that works.

use std::time::Duration;

use tessellate_types::Registers;

/// How long a known spinner may keep a core that others are waiting for.
const CLOSE_LOOK: Duration = Duration::from_micros(50);
/// But a spin may be a delay, which ends only by running. So the others' turns are, on average, at
/// most this many times as long as its own.
const MOST_HANDICAP: u32 = 16;
/// Looks cost a few microseconds each, so they stop when fewer than one in this many find a spin.
const LOOKS_PER_SPIN: u32 = 8;
const MOST_LOOKS: u32 = 64;

/// A program that was told of the whole cluster's cores expects a core for each thread, and spins
/// for milliseconds. Gathered, it would be spinning on the core that it is waiting for.
#[derive(Default)]
pub struct Spinning {
    looks_left: u32,
    /// How long it may run before the next look.
    earned: Duration,
}

impl Spinning {
    /// Returns whether the thread should give way.
    pub fn on_look(&mut self, spins: bool, node_is_crowded: bool) -> bool {
        self.earned = Duration::ZERO;
        let in_the_way = spins && node_is_crowded;
        self.looks_left = match in_the_way {
            true => (self.looks_left + LOOKS_PER_SPIN).min(MOST_LOOKS),
            false => self.looks_left.saturating_sub(1),
        };
        in_the_way
    }

    /// It gave way, and has its core again.
    pub fn on_turn(&mut self, waited: Duration, rivals: usize) {
        self.earned = waited / rivals.max(1) as u32 / MOST_HANDICAP;
    }

    pub fn next_look(&self) -> Option<Duration> {
        (self.looks_left > 0).then_some(CLOSE_LOOK.max(self.earned))
    }
}

/// Whether a thread got nowhere between being let go and being interrupted.
///
/// Either it never ran, because the time went to the kernel or the runtime, or it went round a loop
/// that changes nothing but, at most, one register with a lock's or a flag's value in it.
pub fn stood_still(before: &Registers, after: &Registers) -> bool {
    const LARGEST_FLAG: u64 = 0xff;
    let general = |r: &Registers| {
        [
            r.rax, r.rbx, r.rcx, r.rdx, r.rsi, r.rdi, r.rbp, r.rsp, r.r8, r.r9, r.r10, r.r11,
            r.r12, r.r13, r.r14, r.r15,
        ]
    };
    let changes = general(before).into_iter().zip(general(after)).map(|(old, new)| old ^ new);
    let mut changes = changes.filter(|change| *change != 0);
    changes.next().is_none_or(|change| change <= LARGEST_FLAG) && changes.next().is_none()
}

/// Whether the code around an interrupted instruction has a `PAUSE`, the mark of a spin that counts.
pub fn has_pause(code: &[u8]) -> bool {
    code.windows(2).any(|pair| pair == [0xf3, 0x90])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spinning_is_told_from_work() {
        let before = Registers { rax: 0x7000_0000, rbx: 5000, ..Registers::default() };
        assert!(stood_still(&before, &Registers { rip: 4, rax: 0x7000_0001, ..before }));
        assert!(!stood_still(&before, &Registers { rbx: 900_000, ..before }));
        assert!(!stood_still(&before, &Registers { rcx: 1, rdx: 1, ..before }));
    }
}
