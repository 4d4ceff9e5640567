//! Which copies can be done without, and which must no longer be counted on.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_types::Segment;

use super::copies::holders;
use super::{Roll, Shelves};

/// Some segments of each store.
pub type Copies<Store> = BTreeMap<Store, BTreeSet<Segment>>;

/// The copies of `needs` that `members` have beyond two on different machines. Those two are in
/// different domains and far apart if any are, and otherwise where there is most room.
pub(super) fn surplus<Store: Ord + Clone>(
    needs: &BTreeSet<Segment>,
    members: &Roll<Store>,
    shelves: &Shelves<Store>,
) -> Copies<Store> {
    let mut rooms = BTreeMap::from_iter(shelves.iter().map(|(store, it)| (store, it.room_bytes)));
    let mut surplus = Copies::new();
    for (segment, mut holders) in holders(shelves).into_iter().filter(|it| needs.contains(&it.0)) {
        holders.retain(|it| members.contains(it));
        let pairs = holders.iter().flat_map(|&a| holders.iter().map(move |&b| [a, b]));
        let apart = pairs.filter(|[a, b]| shelves[*a].machine != shelves[*b].machine);
        let merit = |&[a, b]: &[&Store; 2]| {
            let is_far = !shelves[a].is_near(&shelves[b], members.len());
            (
                shelves[a].domain != shelves[b].domain,
                is_far,
                rooms[a].min(rooms[b]),
                rooms[a].max(rooms[b]),
            )
        };
        let Some(pair) = apart.max_by_key(merit) else { continue };
        for store in holders.iter().filter(|it| !pair.contains(it)) {
            let room = rooms.get_mut(store).expect("it was surveyed");
            *room = room.saturating_add(shelves[*store].segments[&segment]);
            surplus.entry((*store).clone()).or_default().insert(segment);
        }
    }
    surplus
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Author, Checkpoint, Epoch, JobId};

    use super::super::Shelf;
    use super::*;

    /// Each store has the segment, and is given by its machine, its domain and its room. The last is no member.
    fn trimmed(stores: &[(usize, usize, u64)]) -> Vec<usize> {
        let (job, epoch, checkpoint) = (JobId(1), Epoch(0), Checkpoint(1));
        let part = Segment { job, epoch, checkpoint, author: Author::Files };
        let shelf = |&(machine, domain, room_bytes): &(usize, usize, u64)| Shelf {
            machine,
            domain,
            room_bytes,
            segments: [(part, 10)].into(),
            ..Shelf::default()
        };
        let shelves = stores.iter().map(shelf).enumerate().collect();
        surplus(&[part].into(), &(0..stores.len() - 1).collect(), &shelves).into_keys().collect()
    }

    #[test]
    fn two_neighbours_are_not_left_with_both_copies_for_the_sake_of_room() {
        let (job, epoch, checkpoint) = (JobId(1), Epoch(0), Checkpoint(1));
        let part = Segment { job, epoch, checkpoint, author: Author::Files };
        let shelf = |it: usize| Shelf {
            machine: it,
            domain: it,
            position: Some(it),
            room_bytes: 9 - it as u64,
            segments: [0, 1, 4].contains(&it).then_some((part, 10)).into_iter().collect(),
        };
        let shelves = (0..6).map(|it| (it, shelf(it))).collect();
        assert!(!surplus(&[part].into(), &(0..6).collect(), &shelves).contains_key(&4));
    }

    #[test]
    fn two_copies_stay_as_far_apart_as_any_were() {
        let former = (9, 9, 99);
        assert_eq!(trimmed(&[(0, 0, 5), (1, 1, 5), former]), []);
        assert_eq!(trimmed(&[(0, 0, 5), (1, 1, 1), (2, 2, 5), former]), [1]);
        assert_eq!(trimmed(&[(0, 0, 5), (1, 1, 1), (0, 0, 4), former]), [2]);
        assert_eq!(trimmed(&[(0, 0, 0), (1, 1, 1), (2, 1, 5), (3, 1, 7), former]).len(), 2);
        assert!(!trimmed(&[(0, 0, 0), (1, 1, 1), (2, 1, 5), former]).contains(&0));
        assert_eq!(trimmed(&[(0, 0, 5), (0, 0, 1), (0, 0, 5), former]), []);
    }
}
