//! Recognising a phase of the program by where its threads are found.

use std::collections::BTreeMap;

use super::{Site, Spot};

/// Two profiles are of one phase if their cosine is at least this. Sampling noise alone can bring
/// it down to about 0.7, and phases that only share some routines stay well below.
const SIMILAR: f64 = 0.5;

/// How often threads were found at each spot.
#[derive(Default)]
struct Profile(BTreeMap<Spot, f64>);

impl Profile {
    fn add(&mut self, spots: &[Spot]) {
        spots.iter().for_each(|&spot| *self.0.entry(spot).or_default() += 1.0);
    }

    fn dot(&self, other: &Profile) -> f64 {
        self.0.iter().filter_map(|(spot, count)| Some(count * other.0.get(spot)?)).sum()
    }

    fn cosine(&self, other: &Profile) -> f64 {
        self.dot(other) / (self.dot(self) * other.dot(other)).sqrt()
    }
}

/// Where a phase runs before its trials.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Start {
    #[default]
    OneNode,
    /// On one node, with part of the heap on others.
    Paging,
    FewNodes,
}

#[derive(Default)]
pub struct Phase {
    profile: Profile,
    /// The same code is another phase once the heap has outgrown one node.
    pub start: Start,
    site: Option<Site>,
    /// How long its threads have queued for one node's cores, since a trial of it last gained,
    /// times the urgency of spreading them.
    pub age: f64,
    /// How long they have queued in all, times the useful share of the first node's cores. What cannot
    /// use those is unlikely to use more.
    pub lasted: f64,
    /// Its age at its last trial.
    pub tried_at: Option<f64>,
    /// What that trial gained, or lost if negative, with the return of its pages.
    pub gain: f64,
    /// What its earlier trials gained, halved at each. One that begins at a bad moment is paid from this.
    pub savings: f64,
    /// How often scouts have been sent since all of its threads last were.
    pub scoutings: i32,
    /// Whether all of them ever were.
    pub was_spread: bool,
}

/// Returns the index of the phase in which threads were found at `spots`, which may be a new one.
pub fn recognise(
    phases: &mut Vec<Phase>,
    spots: &[Spot],
    start: Start,
    site: Option<Site>,
) -> Option<usize> {
    if spots.is_empty() {
        return None;
    }
    let mut seen = Profile::default();
    seen.add(spots);
    let candidates =
        phases.iter().enumerate().filter(|it| (it.1.start, it.1.site) == (start, site));
    let likeness = candidates.map(|(index, phase)| (index, seen.cosine(&phase.profile)));
    let nearest = likeness.filter(|it| it.1 >= SIMILAR).max_by(|a, b| a.1.total_cmp(&b.1));
    let index = nearest.map_or(phases.len(), |it| it.0);
    if nearest.is_none() {
        phases.push(Phase { start, site, ..Phase::default() });
    }
    phases[index].profile.add(spots);
    Some(index)
}
