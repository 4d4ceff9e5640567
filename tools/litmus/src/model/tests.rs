//! The enumerator against the results that every account of x86-TSO gives.

use super::Model::{Sc, Serial, Tso};
use crate::program::{Outcome, Value};
use crate::shapes::{catalogue, named};

/// A shape; the outcome that it asks about (registers, then memory); whether x86-TSO allows that
/// outcome, which sequential consistency never does; and how many outcomes sequential consistency
/// allows.
type Known = (&'static str, &'static [Value], [Value; 2], bool, usize);

#[rustfmt::skip]
const KNOWN: &[Known] = &[
    ("SB",           &[0, 0],       [1, 1], true,  3),
    ("SB+mfence+po", &[0, 0],       [1, 1], true,  3),
    ("SB+mfences",   &[0, 0],       [1, 1], false, 3),
    ("SB+xchgs",     &[0, 0, 0, 0], [1, 1], false, 3),
    ("SB+xadds",     &[0, 0],       [1, 1], false, 3),
    ("SB+rfis",      &[1, 0, 1, 0], [1, 1], true,  3),
    ("n6",           &[1, 0],       [1, 2], true,  4),
    ("MP",           &[1, 0],       [1, 1], false, 3),
    ("LB",           &[1, 1],       [1, 1], false, 3),
    ("2+2W",         &[],           [1, 1], false, 3),
    ("R",            &[0],          [1, 2], true,  3),
    ("R+mfences",    &[0],          [1, 2], false, 3),
    ("S",            &[1],          [2, 1], false, 3),
    ("WRC",          &[1, 1, 0],    [1, 1], false, 7),
    ("RWC",          &[1, 0, 0],    [1, 1], true,  7),
    ("RWC+mfences",  &[1, 0, 0],    [1, 1], false, 7),
    ("IRIW",         &[1, 0, 1, 0], [1, 1], false, 15),
    ("CoRR",         &[1, 0],       [1, 0], false, 3),
    ("CoRW",         &[2],          [2, 0], false, 3),
    ("CoWR",         &[2],          [1, 0], false, 3),
    ("CoWW",         &[2, 1],       [2, 0], false, 6),
    ("INC",          &[1, 0, 1, 0], [2, 2], false, 3),
];

#[test]
fn agrees_with_the_known_results() {
    for &(name, registers, memory, tso_allows, sc_count) in KNOWN {
        let program = named(name).unwrap();
        assert_eq!(registers.len(), program.registers(), "{name}");
        let asked = Outcome { registers: registers.to_vec(), memory };
        let (sc, tso) = (Sc.outcomes(&program), Tso.outcomes(&program));
        assert_eq!(sc.len(), sc_count, "{name}");
        assert!(!sc.contains(&asked), "{name}");
        let only_tso: Vec<_> = tso.difference(&sc).collect();
        assert_eq!(only_tso, Vec::from_iter(tso_allows.then_some(&asked)), "{name}");
    }
}

#[test]
fn two_readers_never_disagree_on_the_order_of_two_stores() {
    let outcomes = Tso.outcomes(&named("CoRR2").unwrap());
    assert!(outcomes.iter().any(|outcome| outcome.registers == [1, 2, 1, 2]));
    assert!(outcomes.iter().all(|outcome| outcome.registers != [1, 2, 2, 1]));
}

#[test]
fn each_model_allows_all_that_a_stricter_one_does() {
    for program in catalogue() {
        let [serial, sc, tso] = [Serial, Sc, Tso].map(|model| model.outcomes(&program));
        assert!(!serial.is_empty() && serial.is_subset(&sc) && sc.is_subset(&tso), "{program}");
    }
}

#[test]
fn fences_and_locks_restore_sequential_consistency() {
    for suffix in ["+mfences", "+xchgs", "+xadds"] {
        for program in catalogue().iter().filter(|program| program.name.ends_with(suffix)) {
            assert_eq!(Tso.outcomes(program), Sc.outcomes(program), "{program}");
        }
    }
}

#[test]
fn only_a_race_lets_both_threads_see_the_other() {
    let registers: Vec<_> =
        Serial.outcomes(&named("SB").unwrap()).into_iter().map(|o| o.registers).collect();
    assert_eq!(registers, [[0, 1], [1, 0]]);
}
