//! Which segments must be copied, and where, for each to be on two machines.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_types::Segment;

use super::{Roll, Setback};

/// What a store said that it has. Nothing else about its disk is believed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shelf {
    /// The same for stores that fail as one.
    pub machine: usize,
    /// With the size of each.
    pub segments: BTreeMap<Segment, u64>,
    /// The rest only guide the choice among machines. This is the same for stores that may fail together.
    pub domain: usize,
    /// On a ring of the members, where neighbours may fail together too.
    pub position: usize,
    pub room_bytes: u64,
}

pub type Shelves<Store> = BTreeMap<Store, Shelf>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Errand<Store> {
    pub segment: Segment,
    pub from: Store,
    pub to: Store,
}

pub(super) fn machines<Store: Ord>(members: &Roll<Store>, shelves: &Shelves<Store>) -> usize {
    let machines = members.iter().filter_map(|member| Some(shelves.get(member)?.machine));
    machines.collect::<BTreeSet<_>>().len()
}

/// Any store can give a copy, but only those of `members` count. If they are all on one machine,
/// one copy is all that can be had.
pub(super) fn errands<Store: Ord + Clone>(
    needs: &BTreeSet<Segment>,
    members: &Roll<Store>,
    shelves: &Shelves<Store>,
) -> Result<Vec<Errand<Store>>, Setback> {
    let wanted = machines(members, shelves).min(2);
    // The bytes that each is to be sent, and the segments that it will then have.
    let mut load: BTreeMap<_, _> = (members.iter())
        .filter_map(|member| Some((member, (0, shelves.get(member)?.segments.len()))))
        .collect();
    let mut errands = Vec::new();
    for &segment in needs {
        let holders = shelves.iter().filter(|(_, shelf)| shelf.segments.contains_key(&segment));
        let (inside, outside): (Vec<_>, Vec<_>) =
            holders.map(|(store, _)| store).partition(|store| members.contains(store));
        let &from = inside.first().or(outside.first()).ok_or(Setback::NoCopy(segment))?;
        let mut covered: BTreeSet<_> = inside.iter().map(|store| shelves[store].machine).collect();
        let (bytes, mut other) = (shelves[from].segments[&segment], &shelves[from]);
        while covered.len() < wanted {
            let elsewhere =
                load.iter_mut().filter(|(to, _)| !covered.contains(&shelves[to].machine));
            let drawbacks = |(to, load): &(&&Store, &mut (u64, usize))| {
                let (shelf, ring) = (&shelves[to], members.len());
                let apart = shelf.position.abs_diff(other.position);
                let is_near = 3 * apart.min(ring.saturating_sub(apart)) < ring;
                (shelf.room_bytes < load.0 + bytes, shelf.domain == other.domain, is_near, **load)
            };
            let (&to, load) = elsewhere.min_by_key(drawbacks).expect("a machine is left");
            (*load, other) = ((load.0 + bytes, load.1 + 1), &shelves[to]);
            covered.insert(other.machine);
            errands.push(Errand { segment, from: from.clone(), to: to.clone() });
        }
    }
    Ok(errands)
}

/// A third copy of each segment that is all in one domain, if the job could outlast that domain. So
/// it is when the segment was written while other domains had fewer members.
pub(super) fn dispersals<Store: Ord + Clone>(
    needs: &BTreeSet<Segment>,
    members: &Roll<Store>,
    shelves: &Shelves<Store>,
) -> Vec<Errand<Store>> {
    let inside = || shelves.iter().filter(|(store, _)| members.contains(store));
    let mut rooms = BTreeMap::from_iter(inside().map(|(store, it)| (store, it.room_bytes)));
    let disperse = |&segment: &Segment| {
        let mut holders = inside().filter(|(_, it)| it.segments.contains_key(&segment));
        let (from, first) = holders.next()?;
        let is_beside = |(_, it): (_, &Shelf)| it.domain == first.domain;
        if !holders.all(is_beside)
            || 2 * inside().filter(|&it| is_beside(it)).count() > members.len()
        {
            return None;
        }
        let elsewhere = rooms.iter_mut().filter(|(to, _)| shelves[to].domain != first.domain);
        let (&to, room) = elsewhere.max_by_key(|(_, room)| **room)?;
        *room = room.checked_sub(first.segments[&segment])?;
        Some(Errand { segment, from: from.clone(), to: to.clone() })
    };
    needs.iter().filter_map(disperse).collect()
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Author, Checkpoint, Epoch, JobId};

    use super::*;

    const PART: Segment = Segment {
        job: JobId(1),
        epoch: Epoch(0),
        checkpoint: Checkpoint(1),
        author: Author::Files,
    };

    /// Each store's name, its machine and whether it has the segment.
    fn targets(members: &str, stores: &[(char, usize, bool)]) -> Result<String, Setback> {
        let shelf = |&(name, machine, has): &(char, usize, bool)| {
            (
                name,
                Shelf {
                    machine,
                    segments: has.then_some((PART, 0)).into_iter().collect(),
                    ..Shelf::default()
                },
            )
        };
        let shelves = stores.iter().map(shelf).collect();
        let errands = errands(&[PART].into(), &members.chars().collect(), &shelves)?;
        Ok(errands.iter().map(|errand| errand.to).collect())
    }

    #[test]
    fn two_stores_of_one_machine_count_once() {
        assert_eq!(
            targets("abc", &[('a', 0, true), ('b', 0, true), ('c', 1, false)]).unwrap(),
            "c"
        );
        assert_eq!(targets("abc", &[('a', 0, true), ('b', 0, false), ('c', 1, true)]).unwrap(), "");
    }

    #[test]
    fn copies_are_spread_over_distant_stores_that_have_room() {
        let segment = |number| Segment { checkpoint: Checkpoint(number), ..PART };
        let (needs, members) = (BTreeSet::from([1, 2, 3].map(segment)), (0..12).collect());
        let shelf = |it| Shelf {
            machine: it,
            domain: it,
            position: it,
            room_bytes: 99,
            ..Shelf::default()
        };
        let mut shelves = Vec::from_iter((0..12).map(shelf));
        shelves[0].segments = needs.iter().map(|&it| (it, 10)).collect();
        (shelves[4].room_bytes, shelves[6].domain) = (9, 0);
        let errands = errands(&needs, &members, &shelves.into_iter().enumerate().collect());
        assert_eq!(Vec::from_iter(errands.unwrap().iter().map(|it| it.to)), [5, 7, 8]);
    }

    #[test]
    fn a_segment_leaves_a_domain_that_the_job_could_outlast() {
        let targets = |domains: &[usize]| {
            let shelf = |(store, &domain): (usize, &usize)| {
                let segments = (store < 2).then_some((PART, 10)).into_iter().collect();
                (
                    store,
                    Shelf { domain, segments, room_bytes: 8 + store as u64, ..Shelf::default() },
                )
            };
            let shelves = domains.iter().enumerate().map(shelf).collect();
            let errands = dispersals(&[PART].into(), &(0..domains.len()).collect(), &shelves);
            Vec::from_iter(errands.iter().map(|it| it.to))
        };
        assert_eq!(targets(&[0, 0, 1, 1]), [3]);
        assert!(targets(&[0, 1, 0, 1]).is_empty() && targets(&[0, 0, 1]).is_empty());
    }

    #[test]
    fn a_former_member_gives_but_does_not_count() {
        let stores = [('a', 0, true), ('b', 1, false), ('c', 2, false)];
        assert_eq!(targets("bc", &stores).unwrap(), "bc");
        assert_eq!(targets("bc", &stores[1..]), Err(Setback::NoCopy(PART)));
    }
}
