//! How much of the program's memory each node may hold.

use std::collections::BTreeMap;

use tessellate_sys::memory::guest_share;
use tessellate_types::{Capacity, PAGE_SIZE};
use tessellate_wire::NodeMemory;

/// A worker may need this whatever its budget, so it would gain nothing by making room.
const LEAST_MARGIN: u64 = 160 << 20;

/// What the job has had of each host. Nodes with the same host name all report the same free memory.
#[derive(Default)]
pub struct Budgets(BTreeMap<String, u64>);

#[derive(Clone, Copy)]
pub struct Share {
    pub budget_bytes: u64,
    /// What the worker may take besides.
    pub margin_bytes: u64,
}

impl Share {
    /// The user has said what the node can hold.
    pub fn given(bytes: u64) -> Share {
        Share { budget_bytes: bytes / PAGE_SIZE * PAGE_SIZE, margin_bytes: u64::MAX }
    }

    /// Of what a scheduler allows.
    pub fn granted(bytes: u64) -> Share {
        Share::of(bytes, guest_share(bytes))
    }

    fn of(all: u64, budget: u64) -> Share {
        // An eighth of the rest is for the daemon and the launcher.
        Share { margin_bytes: ((all - budget) / 8 * 7).max(LEAST_MARGIN), ..Share::given(budget) }
    }
}

impl Budgets {
    /// For the node at `place`, if neither the user nor a scheduler has given a figure.
    ///
    /// Memory that others have taken since an earlier epoch comes out of the margin first, as it would have
    /// if that epoch had gone on. The budget falls only to what the host can no longer supply.
    pub fn of(&self, place: usize, addresses: &[String], memories: &[NodeMemory]) -> Share {
        let own = host(&addresses[place]);
        let neighbours = || addresses.iter().zip(memories).filter(|it| host(it.0) == own);
        let NodeMemory { free_bytes, limit_bytes, .. } = memories[place];
        // A trustee lowers what is free, but not the limit.
        let free = free_bytes + neighbours().map(|(_, it)| it.kept_bytes).sum::<u64>();
        let earlier = self.0.get(own).map_or(0, |&it| it.min(free - free / 16));
        let share = guest_share(free).max(earlier).min(limit_bytes.map_or(u64::MAX, guest_share));
        let (all, nodes) = (free.min(limit_bytes.unwrap_or(u64::MAX)), neighbours().count() as u64);
        Share::of(all / nodes, share / nodes)
    }

    /// For an epoch whose threads are about to run.
    pub fn note<'a>(&mut self, addresses: impl Iterator<Item = &'a str>, capacities: &[Capacity]) {
        let mut shares = BTreeMap::<&str, u64>::new();
        for (address, capacity) in addresses.zip(capacities) {
            let share = shares.entry(host(address)).or_default();
            *share = share.saturating_add(capacity.memory_bytes);
        }
        for (host, share) in shares {
            let most = self.0.entry(host.into()).or_default();
            *most = share.max(*most);
        }
    }
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is its address, and its free, kept and limiting MiB. Returns their budgets in MiB.
    fn epoch(budgets: &mut Budgets, nodes: &[(&str, u64, u64, Option<u64>)]) -> Vec<u64> {
        let addresses = Vec::from_iter(nodes.iter().map(|it| it.0.to_owned()));
        let memories = Vec::from_iter(nodes.iter().map(|&(_, free, kept, limit)| NodeMemory {
            free_bytes: free << 20,
            kept_bytes: kept << 20,
            limit_bytes: limit.map(|it| it << 20),
        }));
        let capacity = |place| Capacity {
            cores: 1,
            memory_bytes: budgets.of(place, &addresses, &memories).budget_bytes,
        };
        let capacities = Vec::from_iter((0..nodes.len()).map(capacity));
        budgets.note(nodes.iter().map(|it| it.0), &capacities);
        capacities.iter().map(|it| it.memory_bytes >> 20).collect()
    }

    #[test]
    fn nodes_on_one_host_share_its_memory() {
        let node = |address| (address, 20_000, 0, None);
        let (budgets, all) = (&mut Budgets::default(), ["a:1", "a:2", "b:1"].map(node));
        assert_eq!(epoch(budgets, &all), [8500, 8500, 17_000]);
        assert_eq!(epoch(budgets, &all[1..]), [17_000, 17_000]);
        assert_eq!(epoch(budgets, &all), [8500, 8500, 17_000]);
    }

    #[test]
    fn a_small_node_leaves_more_to_the_runtime_but_no_more_than_half() {
        let nodes = [("a:1", 2048, 0, None), ("b:1", 400, 0, None)];
        assert_eq!(epoch(&mut Budgets::default(), &nodes), [1536, 200]);
    }

    #[test]
    fn kept_pages_count_as_free_but_raise_no_limit() {
        let nodes = [("a:1", 4000, 6000, None), ("b:1", 50_000, 6000, Some(10_000))];
        assert_eq!(epoch(&mut Budgets::default(), &nodes), [8500, 8500]);
    }

    #[test]
    fn a_budget_falls_only_as_far_as_its_host_forces_it_to() {
        let mut budgets = Budgets::default();
        let mut with = |free, limit| epoch(&mut budgets, &[("a:1", free, 0, limit)])[0];
        let frees = [10_000, 9200, 8000, 9200, 20_000];
        assert_eq!(frees.map(|it| with(it, None)), [8500, 8500, 7500, 8500, 17_000]);
        assert_eq!(with(20_000, Some(10_000)), 8500);
    }
}
