//! The catalogue of shapes, under the names that the memory-model literature gives them.

use crate::program::Instruction::{self, Add, Fence, Load, Store, Swap};
use crate::program::Program;
use crate::program::Variable::{X, Y};

type Shape = (&'static str, &'static [&'static [Instruction]]);

/// Shapes of plain loads and stores. Each also runs in every one of `VARIANTS`.
#[rustfmt::skip]
const PLAIN: &[Shape] = &[
    // Order between two variables.
    ("SB",    &[&[Store(X, 1), Load(Y)],     &[Store(Y, 1), Load(X)]]),
    ("MP",    &[&[Store(X, 1), Store(Y, 1)], &[Load(Y), Load(X)]]),
    ("LB",    &[&[Load(X), Store(Y, 1)],     &[Load(Y), Store(X, 1)]]),
    ("2+2W",  &[&[Store(X, 1), Store(Y, 2)], &[Store(Y, 1), Store(X, 2)]]),
    ("R",     &[&[Store(X, 1), Store(Y, 1)], &[Store(Y, 2), Load(X)]]),
    ("S",     &[&[Store(X, 2), Store(Y, 1)], &[Load(Y), Store(X, 1)]]),
    // A store reaches all other threads at once.
    ("WRC",   &[&[Store(X, 1)], &[Load(X), Store(Y, 1)], &[Load(Y), Load(X)]]),
    ("RWC",   &[&[Store(X, 1)], &[Load(X), Load(Y)],     &[Store(Y, 1), Load(X)]]),
    ("IRIW",  &[&[Store(X, 1)], &[Load(X), Load(Y)],     &[Store(Y, 1)], &[Load(Y), Load(X)]]),
    // Coherence: order on one variable.
    ("CoRR",  &[&[Store(X, 1)],              &[Load(X), Load(X)]]),
    ("CoRW",  &[&[Load(X), Store(X, 1)],     &[Store(X, 2)]]),
    ("CoWR",  &[&[Store(X, 1), Load(X)],     &[Store(X, 2)]]),
    ("CoWW",  &[&[Store(X, 1), Store(X, 2)], &[Load(X), Load(X)]]),
    ("CoRR2", &[&[Store(X, 1)], &[Load(X), Load(X)], &[Store(X, 2)], &[Load(X), Load(X)]]),
];

/// Shapes that run only as written.
#[rustfmt::skip]
const SPECIAL: &[Shape] = &[
    // One fence is not enough.
    ("SB+mfence+po", &[&[Store(X, 1), Fence, Load(Y)],   &[Store(Y, 1), Load(X)]]),
    // A thread sees its own store before others do.
    ("SB+rfis",      &[&[Store(X, 1), Load(X), Load(Y)], &[Store(Y, 1), Load(Y), Load(X)]]),
    ("n6",           &[&[Store(X, 1), Load(X), Load(Y)], &[Store(Y, 2), Store(X, 2)]]),
    // No increment is lost or repeated.
    ("INC",          &[&[Add(X, 1), Add(Y, 1)],          &[Add(Y, 1), Add(X, 1)]]),
];

type Rewrite = fn(&[Instruction]) -> Vec<Instruction>;

const VARIANTS: [(&str, Rewrite); 4] = [
    ("", <[_]>::to_vec),
    ("+mfences", fenced),
    ("+xchgs", locked_stores),
    ("+xadds", locked_loads),
];

fn fenced(thread: &[Instruction]) -> Vec<Instruction> {
    thread.iter().flat_map(|&instruction| [Fence, instruction]).skip(1).collect()
}

fn locked_stores(thread: &[Instruction]) -> Vec<Instruction> {
    let lock = |&instruction| match instruction {
        Store(variable, value) => Swap(variable, value),
        other => other,
    };
    thread.iter().map(lock).collect()
}

fn locked_loads(thread: &[Instruction]) -> Vec<Instruction> {
    let lock = |&instruction| match instruction {
        Load(variable) => Add(variable, 0),
        other => other,
    };
    thread.iter().map(lock).collect()
}

/// Every shape in every variant that changes it.
pub fn catalogue() -> Vec<Program> {
    let plain = PLAIN.iter().flat_map(|shape| VARIANTS.map(|variant| (shape, variant)));
    let special = SPECIAL.iter().map(|shape| (shape, VARIANTS[0]));
    let mut programs: Vec<Program> = Vec::new();
    for ((name, threads), (suffix, rewrite)) in plain.chain(special) {
        let threads: Vec<_> = threads.iter().map(|thread| rewrite(thread)).collect();
        if programs.iter().all(|earlier| earlier.threads != threads) {
            programs.push(Program { name: format!("{name}{suffix}"), threads });
        }
    }
    programs
}

pub fn named(name: &str) -> Option<Program> {
    catalogue().into_iter().find(|program| program.name == name)
}
