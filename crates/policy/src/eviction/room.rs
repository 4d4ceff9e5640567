//! Who should take a node's pages, and when there is no point in waiting for anyone to.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Urgency, Watermarks};

/// Threads wait for this long in a cluster that is known to be full. It is for pages that the program
/// is just freeing.
const PATIENCE_WHEN_FULL: Duration = Duration::from_millis(2500);
/// And for this long where frames should come free, but none does.
const LONGEST_PATIENCE: Duration = Duration::from_secs(60);
/// One look counts for no more than this, so that a pause cannot pass for a lack of memory.
const LONGEST_LOOK: Duration = Duration::from_millis(250);

/// A node may own one part in so many of its memory more than its share.
const UNEVEN: u64 = 16;

/// What a node says of its frames.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    pub budget: u64,
    pub reserved: u64,
    /// Those whose pages have no other copy.
    pub dirty: u64,
    /// It is [brimful](Watermarks::is_brimful), and has since searched its pages for zeroes in vain.
    pub is_exhausted: bool,
    /// It takes nothing for the moment, since a checkpoint is being cut.
    pub is_closed: bool,
}

/// How many pages each of `rooms` should take from the node at index `asker`, which takes none.
///
/// A node is made hardly fuller than the cluster is as a whole, or it would only hand the pages on.
pub fn shares_of_room(rooms: &[Room], asker: usize, urgency: Urgency) -> Vec<u64> {
    let sum = |of: fn(&Room) -> u64| rooms.iter().map(|it| u128::from(of(it))).sum::<u128>();
    let (reserved, budget) = (sum(|it| it.reserved), sum(|it| it.budget).max(1));
    let shares = |is_level: bool| -> Vec<u64> {
        let share = |(index, room): (usize, &Room)| {
            let marks = Watermarks { budget: room.budget };
            let level = (u128::from(room.budget) * reserved / budget) as u64 + room.budget / 256;
            let most = if is_level { level.max(marks.low()) } else { u64::MAX };
            let limit = marks.adoption_limit(urgency).min(most);
            if index == asker || room.is_closed { 0 } else { limit.saturating_sub(room.reserved) }
        };
        rooms.iter().enumerate().map(share).collect()
    };
    let level = shares(true);
    let is_last_resort = urgency == Urgency::Desperate && level.iter().all(|&it| it == 0);
    if is_last_resort { shares(false) } else { level }
}

/// The same for an asker that owns more than its share of the job's pages. Others take them up to
/// their own shares, and drop copies for that if they must. So all nodes have as much room for copies.
pub fn shares_of_surplus(rooms: &[Room], asker: usize) -> Vec<u64> {
    let sum = |of: fn(&Room) -> u64| rooms.iter().map(|it| u128::from(of(it))).sum::<u128>();
    let (dirty, budget) = (sum(|it| it.dirty), sum(|it| it.budget).max(1));
    // A taker stops short of where it would have a surplus itself.
    let most = |room: &Room, slack: u64| {
        (u128::from(room.budget) * dirty / budget) as u64 + room.budget / slack
    };
    let mut surplus = rooms[asker].dirty.saturating_sub(most(&rooms[asker], UNEVEN));
    let mut shares = vec![0; rooms.len()];
    let mut takers = Vec::from_iter(0..rooms.len());
    takers.sort_by_key(|&it| {
        (u128::from(rooms[it].dirty) << 32) / u128::from(rooms[it].budget.max(1))
    });
    for index in takers.into_iter().filter(|&it| !rooms[it].is_closed) {
        let (room, marks) = (&rooms[index], Watermarks { budget: rooms[index].budget });
        shares[index] =
            most(room, 2 * UNEVEN).min(marks.tight()).saturating_sub(room.dirty).min(surplus);
        surplus -= shares[index];
    }
    shares
}

/// For how long a node's threads have waited, with no room made for them.
#[derive(Default)]
pub struct Despair {
    in_all: Duration,
    in_full_cluster: Duration,
}

impl Despair {
    /// All nodes have answered again, `gap` after the last time. Returns whether to stop the job.
    pub fn is_final(&mut self, gap: Duration, rooms: &[Room]) -> bool {
        if rooms.iter().any(|it| it.is_closed) {
            return false;
        }
        let gap = gap.min(LONGEST_LOOK);
        self.in_all += gap;
        self.in_full_cluster = match rooms.iter().all(|it| it.is_exhausted) {
            true => self.in_full_cluster + gap,
            false => Duration::ZERO,
        };
        self.in_full_cluster >= PATIENCE_WHEN_FULL || self.in_all >= LONGEST_PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOK: Duration = Duration::from_millis(100);
    const FULL: Room =
        Room { budget: 1000, reserved: 1000, dirty: 1000, is_exhausted: true, is_closed: false };

    fn room(budget: u64, reserved: u64) -> Room {
        Room { budget, reserved, dirty: reserved, is_exhausted: false, is_closed: false }
    }

    fn looks_until_final(gap: Duration, rooms: &[Room]) -> Option<u32> {
        let mut despair = Despair::default();
        (1..10_000).find(|_| despair.is_final(gap, rooms))
    }

    #[test]
    fn a_taker_is_filled_to_the_low_mark_or_to_the_level_of_the_cluster() {
        let roomy = [room(102_400, 102_400), room(102_400, 0), room(102_400, 90_000)];
        assert_eq!(shares_of_room(&roomy, 0, Urgency::Stuck), [0, 89_600, 0]);
        let tight = [room(102_400, 102_400), room(102_400, 99_000), room(102_400, 98_600)];
        assert_eq!(shares_of_room(&tight, 0, Urgency::Calm), [0, 0, 0]);
        assert_eq!(shares_of_room(&tight, 0, Urgency::Stuck), [0, 200, 600]);
        assert_eq!(shares_of_room(&tight, 0, Urgency::Desperate), [0, 1400, 1800]);
    }

    #[test]
    fn copies_give_way_to_the_pages_of_a_node_that_owns_more_than_its_share() {
        let full = |dirty| Room { dirty, ..room(3200, 3000) };
        let rooms = [full(3000), full(1000), full(0), full(0)];
        assert_eq!(shares_of_room(&rooms, 0, Urgency::Calm), [0; 4]);
        assert_eq!(shares_of_surplus(&rooms, 0), [0, 0, 1100, 700]);
        assert_eq!(shares_of_surplus(&rooms, 1), [0; 4]);
        let evened = [full(1200), full(1000), full(1100), full(700)];
        assert!((0..4).all(|asker| shares_of_surplus(&evened, asker) == [0; 4]));
        assert_eq!(shares_of_surplus(&[full(3000), full(2500)], 0), [0, 0], "it is nearly full");
    }

    #[test]
    fn the_last_room_is_found_even_above_the_level() {
        let rooms = [room(1024, 1024), room(1 << 20, (1 << 20) - 300)];
        assert_eq!(shares_of_room(&rooms, 0, Urgency::Desperate), [0, 44]);
        let closed = Room { is_closed: true, ..room(1 << 20, 0) };
        let rooms = [rooms[0], rooms[1], closed];
        assert_eq!(shares_of_room(&rooms, 0, Urgency::Desperate), [0, 44, 0]);
    }

    #[test]
    fn only_a_cluster_that_is_known_to_be_full_is_given_up_soon() {
        assert_eq!(looks_until_final(LOOK, &[FULL, FULL]), Some(25));
        assert_eq!(looks_until_final(LOOK, &[FULL, room(1000, 1000)]), Some(600));
        assert_eq!(looks_until_final(LOOK, &[FULL, Room { is_closed: true, ..FULL }]), None);
    }

    #[test]
    fn a_pause_counts_as_one_look() {
        assert_eq!(looks_until_final(Duration::from_secs(3600), &[FULL, FULL]), Some(10));
    }
}
