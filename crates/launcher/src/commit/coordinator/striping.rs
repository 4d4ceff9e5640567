//! Chooses the stores for each copy, by the [`Ring`] and by their room.

use std::collections::BTreeMap;

use anyhow::Result;
use tessellate_store::{Inventory, Stripe, Writer};
use tessellate_sys::Disk;
use tessellate_types::{Author, Checkpoint};

use super::Coordinator;
use crate::commit::layout::{Pair, Share, Site};
use crate::commit::ring::Ring;
use crate::options::Nodes;
use crate::pool::Member;

/// Fewer bytes would not earn a lane its connection and its syncs.
const LEAST_LANE_BYTES: u64 = 128 << 20;
/// So many lanes can pack as much as a fast link carries.
const MOST_LANES: u64 = 8;
const MOST_RELIEF_LANES: usize = 4;
const LEAST_PART_BYTES: u64 = 4 << 20;
const AMPLE_BYTES: u64 = 2 << 30;

/// What a store last said of its place and its disk.
#[derive(Clone, Default)]
pub struct Berth {
    domain: Option<String>,
    disk: Option<Disk>,
    pub room_bytes: u64,
}

impl Berth {
    pub fn of(store: &Inventory) -> Berth {
        let (domain, disk) = (store.domain.clone(), store.disk.clone());
        Berth { domain, disk, room_bytes: store.room_bytes() }
    }

    /// Whether it is on the other's disk.
    pub fn is_on(&self, other: &Berth) -> bool {
        let both = self.disk.as_ref().zip(other.disk.as_ref());
        both.is_some_and(|(a, b)| a.bytes == b.bytes && a.may_share_room(b))
    }
}

impl Coordinator {
    /// The place of the member whose store takes this member's first copy.
    pub(super) fn first_for(&self, index: usize) -> usize {
        if !self.is_left_out(&self.members[index]) {
            return index;
        }
        let places = self.places_in_use();
        places[(places.partition_point(|&it| it < index) + self.turn) % places.len()]
    }

    /// The member whose pair takes what the launcher writes. It is the next in turn that has ample
    /// room, or half as much as the best.
    pub(super) fn roomy_place(&self) -> usize {
        let (count, replica) = (self.members.len(), self.replicas());
        let room_at = |it: &Member| self.room_at(&it.store).unwrap_or(0);
        let room = |place| {
            let second = replica(place).map_or(u64::MAX, |it| room_at(it.1));
            (place, room_at(&self.members[self.first_for(place)]).min(second))
        };
        let rooms = Vec::from_iter((0..count).map(|it| room((self.turn + it) % count)));
        let best = rooms.iter().map(|it| it.1).max().expect("there is a member");
        rooms.into_iter().find(|it| it.1 >= AMPLE_BYTES.min(best / 2)).expect("the best has").0
    }

    /// Begins the next part of the files, and says how many bytes it may take. That is half of the room
    /// that its disks have besides what is `spoken_for`, to which it is added.
    pub fn writer_of_files(
        &self,
        checkpoint: Checkpoint,
        part: u32,
        spoken_for: &mut BTreeMap<String, u64>,
    ) -> Result<(Writer, u64)> {
        let room_at = |it: &&Member| {
            let room = self.room_at(&it.store).unwrap_or(u64::MAX);
            room.saturating_sub(spoken_for.get(&it.address).copied().unwrap_or(0))
        };
        let room = |&place: &usize| self.pair(place).iter().map(room_at).min().unwrap_or(0);
        let (place, author) = match part {
            0 => (self.roomy_place(), Author::Files),
            _ => (
                (0..self.members.len()).max_by_key(room).expect("there is a member"),
                Author::MoreFiles(part),
            ),
        };
        let bytes = LEAST_PART_BYTES.max(room(&place) / 2);
        for store in self.pair(place) {
            *spoken_for.entry(store.address.clone()).or_default() += bytes;
        }
        Ok((self.writer_at(place, checkpoint, author)?, bytes))
    }

    /// Of the members whose stores are in use, of which there is at least one.
    fn places_in_use(&self) -> Vec<usize> {
        (0..self.members.len()).filter(|&place| !self.is_left_out(&self.members[place])).collect()
    }

    /// Of the same members.
    pub fn ring(&self) -> Ring {
        let domain = |it: &Member| self.berths.get(&it.store)?.domain.as_deref();
        Ring::new(self.in_use().map(|it| (it.rank.unwrap_or(usize::MAX), domain(it))))
    }

    /// The store for this member's second copy, after the place of the member that serves it.
    pub fn replica_for(&self, index: usize) -> Option<(usize, &Member)> {
        self.replicas()(index)
    }

    fn replicas<'a>(&'a self) -> impl Fn(usize) -> Option<(usize, &'a Member)> {
        let (places, ring) = (self.places_in_use(), self.ring());
        let machines = Vec::from_iter(self.in_use().map(|it| self.machines.get(&it.store)));
        move |index| {
            let first = places.binary_search(&self.first_for(index)).expect("it is in use");
            let others = (0..places.len()).filter(|&it| machines[it] != machines[first]);
            let is_elsewhere = |it: &&Member| self.machines.get(&it.store) != machines[first];
            let borrowed = self.borrowed.iter().find(is_elsewhere);
            let partner = ring
                .partner(first, others)
                .filter(|_| borrowed.is_none() || !self.wants_another_disk());
            let other = match partner {
                Some(other) => (places[other], &self.members[places[other]]),
                None if self.mirrors.is_some() && self.has_one_host() => {
                    (index, &self.members[index])
                }
                None => (index, borrowed?),
            };
            match &self.mirrors {
                None => Some(other),
                Some(mirrors) => mirrors.for_member(index, self.turn).map(|it| (it.0, &it.1)),
            }
        }
    }

    /// Such a one offers its mirror only if the job's directory is on another machine.
    fn has_one_host(&self) -> bool {
        matches!(self.keeper.record().recipe.nodes, Nodes::Hired(venue) if venue.hosts.len() == 1)
    }

    /// For members with this many `cores` each, and these `bytes` to save. Each one's stripes come
    /// after the place of the member that usually takes its second copy.
    pub fn stripes(&self, bytes: &[u64], cores: u64) -> Vec<(usize, Vec<Stripe>)> {
        let (stores, members) = (Vec::from_iter(self.holders()), self.in_use().count());
        let number = |store: &Member| {
            stores.iter().position(|it| std::ptr::eq(*it, store)).expect("it is a holder")
        };
        let replicas = (0..bytes.len()).map(self.replicas());
        let (partners, replicas): (Vec<_>, Vec<_>) =
            replicas.map(|it| it.expect("there are two machines")).unzip();
        let usual = |(index, replica)| [&self.members[self.first_for(index)], replica].map(number);
        let may_pair = |[a, b]: Pair| match self.mirrors {
            None => self.machines.get(&stores[a].store) != self.machines.get(&stores[b].store),
            Some(_) => (a < members) != (b < members),
        };
        let (disks, rooms) = self.disks_of(&stores);
        let usual = replicas.into_iter().enumerate().map(usual).collect();
        let site = Site { disks, rooms, usual, may_pair: &may_pair };

        let layout = site.lay_out(bytes);
        let relief = site.relief(&layout, MOST_RELIEF_LANES);
        let addresses = |pair: Pair| pair.map(|it| stores[it].address.clone());
        let stripes_of = |(shares, relief): (&Vec<Share>, Vec<Share>)| {
            let all: u64 = shares.iter().map(|it| it.1).sum();
            let lane_bytes = all.div_ceil(lanes_for(cores)).max(LEAST_LANE_BYTES);
            let lanes_of = |&(pair, bytes): &Share| {
                let lanes = bytes.div_ceil(lane_bytes).max(1);
                let stripe = Stripe {
                    stores: addresses(pair),
                    // With one pair, the quicker lanes may as well take more.
                    bytes: if shares.len() == 1 { bytes } else { bytes.div_ceil(lanes) },
                    is_relief: false,
                };
                std::iter::repeat_n(stripe, lanes as usize)
            };
            let relieve =
                |(pair, bytes)| Stripe { stores: addresses(pair), bytes, is_relief: true };
            shares.iter().flat_map(lanes_of).chain(relief.into_iter().map(relieve)).collect()
        };
        partners.into_iter().zip(layout.iter().zip(relief).map(stripes_of)).collect()
    }

    /// See [`Site`].
    pub(super) fn disks_of(&self, stores: &[&Member]) -> (Vec<usize>, Vec<u64>) {
        let mut disks = Vec::<Berth>::new();
        let place = |store: &&Member| {
            let berth = self.berths.get(&store.store).cloned().unwrap_or_default();
            disks.iter().position(|other| berth.is_on(other)).unwrap_or_else(|| {
                disks.push(Berth { room_bytes: self.room_at(&store.store).unwrap_or(0), ..berth });
                disks.len() - 1
            })
        };
        let places = stores.iter().map(place).collect();
        (places, disks.iter().map(|it| it.room_bytes).collect())
    }
}

/// A lane waits for its link much of the time, so even a small node has a few.
fn lanes_for(cores: u64) -> u64 {
    (cores * 3 / 4).clamp(2, MOST_LANES)
}
