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
    /// Among the members, in the user's order, if that is all that tells of its domain. Any run of up
    /// to half of them may fail together.
    pub position: Option<usize>,
    pub room_bytes: u64,
}

impl Shelf {
    pub(super) fn is_near(&self, other: &Shelf, members: usize) -> bool {
        self.position.zip(other.position).is_some_and(|(a, b)| a.abs_diff(b) < members / 2)
    }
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

/// The stores that have each segment, so that nobody looks each up in all of them.
pub(super) fn holders<Store: Ord>(shelves: &Shelves<Store>) -> BTreeMap<Segment, Vec<&Store>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (store, shelf) in shelves {
        shelf.segments.keys().for_each(|&it| holders.entry(it).or_default().push(store));
    }
    holders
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
    let (mut errands, mut holders) = (Vec::new(), holders(shelves));
    for &segment in needs {
        let holders = holders.remove(&segment).into_iter().flatten();
        let (inside, outside): (Vec<_>, Vec<_>) = holders.partition(|it| members.contains(it));
        let &from = inside.first().or(outside.first()).ok_or(Setback::NoCopy(segment))?;
        let mut covered: BTreeSet<_> = inside.iter().map(|store| shelves[store].machine).collect();
        let (bytes, mut other) = (shelves[from].segments[&segment], &shelves[from]);
        while covered.len() < wanted {
            let elsewhere =
                load.iter_mut().filter(|(to, _)| !covered.contains(&shelves[to].machine));
            let drawbacks = |(to, load): &(&&Store, &mut (u64, usize))| {
                let shelf = &shelves[to];
                let is_near = shelf.is_near(other, members.len());
                let is_full = shelf.room_bytes - shelf.room_bytes / 8 < load.0 + bytes;
                (is_full, shelf.domain == other.domain, is_near, **load)
            };
            let (&to, load) = elsewhere.min_by_key(drawbacks).expect("a machine is left");
            (*load, other) = ((load.0 + bytes, load.1 + 1), &shelves[to]);
            covered.insert(other.machine);
            errands.push(Errand { segment, from: from.clone(), to: to.clone() });
        }
    }
    Ok(errands)
}

/// A third copy of each segment that is all in one domain, or in one run of the members, if the job
/// could outlast those. So it is when the segment was written while other members were away.
pub(super) fn dispersals<Store: Ord + Clone>(
    needs: &BTreeSet<Segment>,
    members: &Roll<Store>,
    shelves: &Shelves<Store>,
) -> Vec<Errand<Store>> {
    let inside = || shelves.iter().filter(|(store, _)| members.contains(store));
    // A run is only a guess at a domain, and is not worth the room that the next checkpoint needs.
    let room = |it: &Shelf| match it.position {
        Some(_) => it.room_bytes.saturating_sub(it.segments.values().sum()) / 2,
        None => it.room_bytes,
    };
    let mut rooms = BTreeMap::from_iter(inside().map(|(store, it)| (store, room(it))));
    let all = holders(shelves);
    let disperse = |&segment: &Segment| {
        let holders = all.get(&segment)?.iter().filter(|it| members.contains(it));
        let holders = Vec::from_iter(holders.map(|&store| (store, &shelves[store])));
        let &(from, first) = holders.first()?;
        let is_beside = |it: &Shelf| it.domain == first.domain;
        let is_near = |it: &Shelf| holders.iter().all(|other| it.is_near(other.1, members.len()));
        let is_in_a_run = holders.iter().all(|it| is_near(it.1));
        let is_in_a_domain = holders.iter().all(|it| is_beside(it.1))
            && 2 * inside().filter(|it| is_beside(it.1)).count() <= members.len();
        if !is_in_a_run && !is_in_a_domain {
            return None;
        }
        let is_elsewhere = |it: &Shelf| !is_beside(it) && !is_near(it);
        let elsewhere = rooms.iter_mut().filter(|(to, _)| is_elsewhere(&shelves[to]));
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
            position: Some(it),
            room_bytes: 99,
            ..Shelf::default()
        };
        let mut shelves = Vec::from_iter((0..12).map(shelf));
        shelves[0].segments = needs.iter().map(|&it| (it, 10)).collect();
        (shelves[7].room_bytes, shelves[6].domain) = (9, 0);
        let errands = errands(&needs, &members, &shelves.into_iter().enumerate().collect());
        assert_eq!(Vec::from_iter(errands.unwrap().iter().map(|it| it.to)), [8, 9, 10]);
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
    fn no_run_of_half_the_members_is_left_with_every_copy() {
        for (count, a, b) in (2..12).flat_map(|n| (0..n * n).map(move |it| (n, it / n, it % n))) {
            let shelf = |it| Shelf {
                machine: it,
                domain: it,
                position: Some(it),
                room_bytes: 99,
                segments: [a, b].contains(&it).then_some((PART, 10)).into_iter().collect(),
            };
            let (needs, members) = ([PART].into(), (0..count).collect());
            let shelves = (0..count).map(|it| (it, shelf(it))).collect();
            let made = match a == b {
                true => errands(&needs, &members, &shelves).unwrap(),
                false => dispersals(&needs, &members, &shelves),
            };
            let holders = BTreeSet::from_iter(made.iter().map(|it| it.to).chain([a, b]));
            let run = holders.last().unwrap() - holders.first().unwrap() + 1;
            assert!(2 * run > count, "{holders:?} of {count}");
            assert_eq!(made.is_empty(), 2 * (a.abs_diff(b) + 1) > count, "{a}, {b} of {count}");
        }
    }

    #[test]
    fn a_former_member_gives_but_does_not_count() {
        let stores = [('a', 0, true), ('b', 1, false), ('c', 2, false)];
        assert_eq!(targets("bc", &stores).unwrap(), "bc");
        assert_eq!(targets("bc", &stores[1..]), Err(Setback::NoCopy(PART)));
    }
}
