//! A run may be led into any bytes at all, with any values in its registers.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tessellate_runahead::{Interpreter, Paged, Pages, Present};
use tessellate_types::{Addr, Extent, PageSet, Registers, USER_SPACE, VectorState};

/// Every other page is present.
struct Noise(u64);

impl Paged for Noise {
    fn present(&mut self, _: Extent) -> Present {
        let held = PageSet::ALL.slots().step_by(2).map(PageSet::single);
        let held = held.fold(PageSet::EMPTY, |all, one| all | one);
        Present { held, writable: held, readable: held }
    }

    /// There are many short jumps back, so that there are loops.
    fn read(&mut self, line: Addr, into: &mut [u8; 64]) -> bool {
        assert!(USER_SPACE.contains(line) && line.0.is_multiple_of(64));
        let mut rng = SmallRng::seed_from_u64(self.0 ^ line.0);
        rng.fill(into);
        for _ in 0..4 {
            let jump = [rng.random_range(0x70..0x80), rng.random_range(0xe0..0xfc)];
            into[rng.random_range(0..63)..][..2].copy_from_slice(&jump);
        }
        true
    }
}

#[test]
fn nothing_that_is_run_ahead_can_stop_the_worker() {
    let (mut interpreter, mut misses, mut endless) = (Interpreter::new().unwrap(), 0, 0);
    for seed in 0..30_000 {
        if interpreter.is_full() {
            interpreter = Interpreter::new().unwrap();
        }
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut registers =
            Registers { rip: (1 << 30) + (seed << 13) + 2048, ..Registers::default() };
        for register in registers.general_mut() {
            let places = [0, 1 << 32, USER_SPACE.end.0, 1 << 63, rng.random()];
            *register =
                places.choose(&mut rng).unwrap().wrapping_add_signed(rng.random_range(-70..70));
        }
        let mut run = interpreter.start(&registers, Pages::new(Noise(seed)));
        if seed % 2 == 0 {
            run.set_vectors(&VectorState::initial());
        }
        endless += u32::from(run.advance(1000));
        for miss in run.peek().misses() {
            assert!(miss.pages.slots().all(|slot| slot % 2 == 1), "seed {seed}: {miss:?}");
            misses += 1;
        }
    }
    assert!(misses > 3000 && endless > 300, "{misses} misses, {endless} endless runs");
}
