//! A short, seeded share of the loader's fuzzing. `scripts/campaign-fuzz` searches by coverage.

mod trial;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trial::try_to_load;

/// The ELF header and the program headers of any ordinary program lie within this.
const HEADERS: usize = 800;
const ROUNDS: u64 = 20_000;

#[test]
fn damaged_programs_load_or_are_refused() {
    let mut program = std::fs::read("/bin/true").unwrap();
    assert!(try_to_load(&program));
    let headers = program[..HEADERS].to_vec();

    let mut loaded = 0;
    for seed in 0..ROUNDS {
        let mut rng = StdRng::seed_from_u64(seed);
        program[..HEADERS].copy_from_slice(&headers);
        for _ in 0..rng.random_range(1..5) {
            let field = &mut program.as_chunks_mut().0[rng.random_range(0..HEADERS / 8)];
            *field = mutate(u64::from_le_bytes(*field), &mut rng).to_le_bytes();
        }
        let len = if rng.random_ratio(1, 8) {
            rng.random_range(0..=program.len())
        } else {
            program.len()
        };
        loaded += u64::from(try_to_load(&program[..len]));
    }
    assert!((ROUNDS / 10..ROUNDS * 9 / 10).contains(&loaded), "{loaded} loaded");
}

fn mutate(field: u64, rng: &mut StdRng) -> u64 {
    let bit = 1 << rng.random_range(0..64);
    [0, bit, field ^ bit, field.wrapping_sub(bit), u64::MAX - field % 4096][rng.random_range(0..5)]
}
