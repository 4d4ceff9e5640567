//! What threads wait for most. Tables are cut to their heaviest rows, so a figure can be too low,
//! but never too high by more than the error of sampling.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, FileId, Span};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Page,
    /// Waits for pages again, by the mapping that they are in, and by who waited.
    Mapping,
    Instruction,
    Lock,
    /// A futex that is not a mutex.
    Condition,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    pub addr: Addr,
    pub area: Area,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Area {
    /// `offset` is of the address itself.
    File {
        file: FileId,
        offset: u64,
    },
    Anonymous(Span),
    Stack(Span),
    Unknown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spot {
    pub micros: u64,
    /// The part of that in which the page was being fought over.
    pub fought_micros: u64,
    /// When the waits were, on average.
    pub slice: f64,
    /// These describe one of the waits: a typical one, as far as merging can tell.
    pub data: Place,
    pub code: Place,
    /// Where the program called the library that `code` is in.
    pub caller: Option<Place>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hot([BTreeMap<Addr, Row>; 5]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Row {
    spot: Spot,
    /// By how much the example's instruction leads all others, as in a majority vote.
    lead: u64,
}

impl Hot {
    pub fn add(&mut self, subject: Subject, key: Addr, spot: Spot) {
        add(&mut self.0[subject as usize], key, Row { spot, lead: spot.micros });
    }

    /// Keeps `most` rows of each subject.
    pub fn merge(&mut self, other: Hot, most: usize) {
        for (table, rows) in self.0.iter_mut().zip(other.0) {
            rows.into_iter().for_each(|(key, row)| add(table, key, row));
            if table.len() > most {
                let mut rows = Vec::from_iter(std::mem::take(table));
                rows.select_nth_unstable_by_key(most, |(_, row)| Reverse(row.spot.micros));
                table.extend(rows.into_iter().take(most));
            }
        }
    }

    /// The heaviest first.
    pub fn ranked(&self, subject: Subject) -> Vec<(Addr, Spot)> {
        let mut rows = Vec::from_iter(self.0[subject as usize].iter().map(|(k, it)| (*k, it.spot)));
        rows.sort_by_key(|(_, spot)| Reverse(spot.micros));
        rows
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let spots = self.0.iter().flat_map(BTreeMap::values).map(|row| row.spot);
        spots.flat_map(|spot| [spot.data, spot.code].into_iter().chain(spot.caller))
    }
}

fn add(table: &mut BTreeMap<Addr, Row>, key: Addr, new: Row) {
    let merge = |old: &mut Row| {
        let site = |spot: Spot| (spot.code.addr, spot.caller.map(|it| it.addr));
        let agree = site(old.spot) == site(new.spot);
        let lead = if agree { old.lead + new.lead } else { old.lead.abs_diff(new.lead) };
        let example = if new.lead > old.lead { new.spot } else { old.spot };
        let micros = old.spot.micros + new.spot.micros;
        let fought_micros = old.spot.fought_micros + new.spot.fought_micros;
        let shift =
            (new.spot.slice - old.spot.slice) * new.spot.micros as f64 / micros.max(1) as f64;
        *old = Row {
            spot: Spot { micros, fought_micros, slice: old.spot.slice + shift, ..example },
            lead,
        };
    };
    table.entry(key).and_modify(merge).or_insert(new);
}
