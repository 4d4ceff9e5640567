//! Shares this host's cores among local nodes.

use std::io;
use std::num::NonZeroUsize;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu};

/// The cores of each of `nodes` nodes, from those that this process may use.
pub fn share_out(nodes: usize, each: Option<NonZeroUsize>) -> io::Result<Vec<Vec<usize>>> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    // The kernel put us on a quiet core. Starting there keeps small jobs out of each other's way.
    let here = sched_getcpu();
    let first = cores.iter().position(|&core| core == here).unwrap_or(0);
    Ok(deal(&cores, first, nodes, each.map(NonZeroUsize::get)))
}

fn deal(cores: &[usize], first: usize, nodes: usize, each: Option<usize>) -> Vec<Vec<usize>> {
    let each = each.unwrap_or(cores.len() / nodes).clamp(1, cores.len());
    let mut deck = cores.iter().copied().cycle().skip(first / each * each);
    (0..nodes).map(|_| deck.by_ref().take(each).collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::deal;

    const CORES: [usize; 5] = [0, 1, 4, 5, 6];

    #[test]
    fn by_default_cores_are_shared_evenly() {
        assert_eq!(deal(&CORES, 3, 1, None), [CORES]);
        assert_eq!(deal(&CORES, 3, 2, None), [[4, 5], [6, 0]]);
    }

    #[test]
    fn too_few_cores_are_shared_in_turn() {
        assert_eq!(deal(&CORES[..2], 0, 3, None), [[0], [1], [0]]);
        assert_eq!(deal(&CORES, 0, 2, Some(3)), [[0, 1, 4], [5, 6, 0]]);
        assert_eq!(deal(&CORES, 0, 1, Some(9)), [CORES]);
    }
}
