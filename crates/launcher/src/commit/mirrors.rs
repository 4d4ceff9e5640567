//! Chooses among the stores on the members' own disks, for the second copy of each segment.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tessellate_store::Inventory;

use crate::options::Name;
use crate::pool::Member;

/// With less, a store may not even take a mark.
const LEAST_FREE_BYTES: u64 = 4 << 20;
/// The last checkpoint stays until the next is committed.
pub const GENERATIONS: u64 = 2;

#[derive(Clone)]
pub struct Mirrors {
    /// Each after the place of the member that it is beside.
    offered: Vec<(usize, Member)>,
    chosen: Vec<(usize, Member)>,
    /// Those that showed room when they were last asked.
    usable: Vec<Name>,
    members: usize,
    /// How much memory each member may hold, for its checkpoints to fit.
    pub room_bytes: u64,
}

impl Mirrors {
    pub fn new(offered: Vec<(usize, Member)>, members: usize) -> Mirrors {
        let (chosen, usable) = Default::default();
        Mirrors { offered, chosen, usable, members, room_bytes: 0 }
    }

    pub fn offered(&self) -> impl Iterator<Item = &Member> {
        self.offered.iter().map(|(_, mirror)| mirror)
    }

    pub fn chosen(&self) -> impl Iterator<Item = &Member> {
        self.chosen.iter().map(|(_, mirror)| mirror)
    }

    /// The place of the only one that has room, if there is just one.
    pub fn sole_place(&self) -> Option<usize> {
        self.chosen.first().filter(|_| self.usable.len() == 1).map(|&(place, _)| place)
    }

    pub fn has_room_without(&self, names: &BTreeSet<Name>) -> bool {
        self.usable.iter().any(|name| !names.contains(name))
    }

    /// Until the next choice.
    pub fn drop_from_choice(&mut self, names: &BTreeSet<Name>) {
        self.chosen.retain(|(_, mirror)| !names.contains(&mirror.name));
        self.usable.retain(|name| !names.contains(name));
    }

    /// `answers` are those of the offered. One that is silent or too full is left out for now.
    pub fn choose(&mut self, answers: &[Option<Inventory>]) {
        let mut rooms = Vec::new();
        for (index, inventory) in answers.iter().enumerate() {
            let Some(inventory) = inventory else { continue };
            self.offered[index].1.store = inventory.identity.clone();
            if inventory.free_bytes >= LEAST_FREE_BYTES {
                rooms.push((room_of(inventory), index));
            }
        }
        self.usable = rooms.iter().map(|&(_, index)| self.offered[index].1.name.clone()).collect();
        rooms.sort_by_key(|&(room, _)| Reverse(room));
        let (each, count) = best(&Vec::from_iter(rooms.iter().map(|it| it.0)), self.members);
        self.chosen =
            rooms[..count].iter().map(|&(_, index)| self.offered[index].clone()).collect();
        self.chosen.sort_by_key(|&(place, _)| place);
        self.room_bytes = each / GENERATIONS;
    }

    /// They share the members evenly. If each has one, it gets another's, so that what a lost
    /// node saved is still within reach.
    pub fn for_member(&self, place: usize, turn: usize) -> Option<&(usize, Member)> {
        let step = 1 + turn % self.chosen.len().saturating_sub(1).max(1);
        self.chosen.get((place + step).checked_rem(self.chosen.len())?)
    }
}

/// What a store could hold of this job's.
pub fn room_of(store: &Inventory) -> u64 {
    store.free_bytes + store.segments.values().sum::<u64>()
}

/// The same figure as [`Mirrors::room_bytes`], for mirrors with this much free.
pub fn room_in_mirrors(mut free_bytes: Vec<u64>, members: usize) -> u64 {
    free_bytes.sort_by_key(|&it| Reverse(it));
    best(&free_bytes, members).0 / GENERATIONS
}

/// The most room that each member can have, and on how many of the `rooms`, which descend.
fn best(rooms: &[u64], members: usize) -> (u64, usize) {
    let share = |(count, room): (usize, &u64)| (room / members.div_ceil(count) as u64, count);
    let most = (1..).zip(rooms).map(share).max().unwrap_or_default().0;
    // More disks are faster, and a choice that small changes sway would have all copied again.
    (1..)
        .zip(rooms)
        .map(share)
        .filter(|&(each, _)| each >= most - most / 16)
        .last()
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::best;

    #[test]
    fn a_disk_is_left_out_if_the_others_hold_more_without_it() {
        assert_eq!(best(&[100, 90, 80, 70], 4), (70, 4));
        assert_eq!(best(&[100, 99, 98, 1], 4), (49, 3));
        assert_eq!(best(&[100, 1], 2), (50, 1));
        assert_eq!(best(&[], 2), (0, 0));
    }
}
