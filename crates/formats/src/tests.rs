use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::schema::{FILES, Name, lines};
use crate::steps::Step;
use crate::value::Value;

/// Makes values of a format's types, with another variant each time.
struct Sampler {
    schema: &'static Schema,
    turns: BTreeMap<Name, usize>,
    /// The types that are being made, so that one that contains itself comes to an end.
    open: Vec<Name>,
    /// Otherwise options and sequences are empty from this depth on.
    full_depth: usize,
}

impl Sampler {
    fn sample(&mut self, of: &Type) -> Value {
        let is_recursing = BTreeSet::from_iter(&self.open).len() < self.open.len();
        let is_full = !is_recursing && self.open.len() < self.full_depth;
        match of {
            Type::Bool => Value::Bool(is_full),
            Type::Byte => Value::Number(255),
            // The furthest, so that a type which has become narrower needs a step.
            Type::Unsigned(bits) => Value::Number((1 << bits) - 1),
            Type::Signed(bits) => Value::Number(-1 << (bits - 1)),
            Type::Bytes => Value::Bytes(b"text".into()),
            Type::Fixed(len) => Value::Bytes(vec![7; *len]),
            Type::Optional(of) => Value::Optional(is_full.then(|| self.sample(of).into())),
            Type::Sequence(of) => Value::List(Vec::from_iter(is_full.then(|| self.sample(of)))),
            Type::Tuple(parts) => Value::List(parts.iter().map(|of| self.sample(of)).collect()),
            Type::Named(name) => {
                let shapes = self.schema.shapes(name).unwrap();
                let turn = self.turns.entry(name).and_modify(|it| *it += 1).or_default();
                let shape = &shapes[*turn % shapes.len()];
                self.open.push(name);
                let fields = shape.fields.iter().map(|(it, of)| (*it, self.sample(of))).collect();
                self.open.pop();
                Value::Fields { of: name, variant: shape.variant.map(|it| it.1), fields }
            }
        }
    }
}

/// None if the format has no such thing. Otherwise every variant is in one of them.
fn samples(format: u32, kind: Kind) -> Vec<Vec<u8>> {
    let root = Type::parse(kind.root).unwrap();
    if lines(format, kind.file).next().is_none() {
        return Vec::new();
    }
    let schema = Schema::of(format, kind.file).unwrap();
    if matches!(root, Type::Named(name) if !schema.types.contains_key(name)) {
        return Vec::new();
    }
    let mut samples = Vec::new();
    for full_depth in (0..12).chain([usize::MAX]) {
        let mut sampler = Sampler { schema, turns: BTreeMap::new(), open: Vec::new(), full_depth };
        loop {
            samples.push(codec::write(schema, &root, &sampler.sample(&root)).unwrap());
            if sampler.turns.iter().all(|(name, turn)| turn + 1 >= schema.types[name].len()) {
                break;
            }
        }
    }
    samples
}

#[test]
fn the_steps_carry_all_of_each_format_to_the_present_one() {
    let mut complaints = BTreeSet::new();
    for (first, &kind) in
        (1..CHECKPOINT_FORMAT).flat_map(|it| Kind::ALL.iter().map(move |kind| (it, kind)))
    {
        for sample in samples(first, kind) {
            let last =
                (first..CHECKPOINT_FORMAT).try_fold(sample, |it, from| convert(from, kind, &it));
            complaints.extend(last.err().map(|error| format!("{error:#}")));
        }
    }
    assert!(complaints.is_empty(), "crates/formats/src/steps lacks steps: {complaints:#?}");
}

#[test]
fn whatever_a_format_says_is_saved_is_a_kind() {
    for &(format, file, text) in FILES {
        for root in text.lines().filter_map(|it| it.strip_prefix("saved: ")) {
            let is_kind = Kind::ALL.iter().any(|it| (it.file, it.root) == (file, root));
            assert!(is_kind, "formats/{format}/{file}.txt has {root}, and `kinds!` does not");
        }
    }
    for &kind in Kind::ALL {
        assert!(!samples(CHECKPOINT_FORMAT, kind).is_empty(), "no test records {kind:?}");
    }
}

#[test]
fn every_step_is_for_a_type_of_its_format() {
    for format in 1..CHECKPOINT_FORMAT {
        let schemas =
            Kind::ALL.iter().filter_map(|it| Some((it.file, Schema::of(format, it.file).ok()?)));
        let types = Vec::from_iter(
            schemas.flat_map(|(file, it)| it.types.iter().map(move |it| (file, it))),
        );
        for (place, step) in steps::from(format).iter().enumerate() {
            let is_used = types.iter().any(|(file, (name, shapes))| {
                shapes.iter().any(|it| step.is_for(file, name, it.variant.map(|it| it.1)))
            });
            assert!(
                is_used || matches!(step, Step::Outlives(_)),
                "step {place} from format {format}"
            );
        }
    }
}

#[test]
fn what_a_guest_holds_in_its_memory_lasts() {
    for format in 1..CHECKPOINT_FORMAT {
        for line in lines(format, "checkpoint").filter(|it| it.starts_with("const ")) {
            let name = line.split(' ').nth(1).unwrap();
            let is_excused = |it: &Step| matches!(it, Step::Outlives(it) if *it == name);
            assert!(
                lines(format + 1, "checkpoint").any(|it| it == line)
                    || steps::from(format).iter().any(is_excused),
                "a job of format {format} relies on {name}: keep it working, and say so with a step"
            );
        }
    }
}

#[test]
fn released_formats_are_never_edited() {
    let released = include_str!("../../../formats/released.txt");
    for line in released.lines().filter(|it| !it.starts_with('#')) {
        let [format, _commit, hash] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let files = Vec::from_iter(FILES.iter().filter(|it| it.0.to_string() == format));
        let found = blake3::hash(&postcard::to_stdvec(&files).unwrap()).to_hex();
        assert_eq!(&found[..32], hash, "formats/{format} is released, and must stay as it is");
    }
    let count = released.lines().filter(|it| !it.starts_with('#')).count();
    assert!(count as u32 >= CHECKPOINT_FORMAT - 1, "formats/released.txt lacks a format");
}

#[test]
fn bytes_that_are_cut_short_or_damaged_cause_no_panic() {
    for kind in [Kind::RECORD, Kind::UNDO_BATCH] {
        let sample = samples(1, kind).pop().unwrap();
        for at in 0..sample.len() {
            assert!(convert(1, kind, &sample[..at]).is_err());
            let mut damaged = sample.clone();
            damaged[at] ^= 0x81;
            let _ = convert(1, kind, &damaged);
        }
    }
}

#[test]
fn a_later_format_is_refused() {
    assert_eq!(decode::<u64>(Kind::UNDO_LENGTH, &encode(&128u64)).unwrap(), 128);
    assert_eq!(decode::<u64>(Kind::UNDO_LENGTH, &[0x80, 1]).unwrap(), 128);
    let later = postcard::to_stdvec(&(LABEL, CHECKPOINT_FORMAT + 1, 128u64)).unwrap();
    assert!(decode::<u64>(Kind::UNDO_LENGTH, &later).is_err());
}
