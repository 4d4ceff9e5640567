//! Sending a few of a large crowd to one other node, to learn whether the rest should follow.
//!
//! To spread a thousand threads and gather them again takes many seconds. While scouts are out, the
//! first node keeps its directory and enough threads for its cores, so a failure costs little.
//!
//! The rest follow as soon as the scouts promise a gain, or have found a table. But a good phase that is left
//! gathered loses far more than a bad one that is spread, and a few threads warm up slowly. So once a phase has lasted
//! as long as a trial of all threads may lose, they follow unless the scouts fight for pages, or carry them off.
//! If they only wait for copies, beside a first node that is well used, that trial loses no more than its moves.

use tessellate_types::Capacity;

use super::controller::LASTING_WEIGHT;
use super::{Reading, Sample};

/// A smaller crowd is simply spread.
const CROWD_FOR_A_SCOUT: u32 = 6;
/// Their figures are averaged over this long.
const RECENT: f64 = 0.2;
/// With all threads spread, the job must promise this many nodes' work, or half of what the nodes could add.
const LEAST_PROMISE: f64 = 2.0;
/// A fight brings the job below this share of its speed.
const HARMED: f64 = 0.6;
/// Scouts that get this share of a link, and little done with it, would not do better if they were more.
const BUSY_LINK: f64 = 0.2;
/// A page is often read before it is written, and the second wait is the shorter by this much.
const COPY_FOR_A_STORE: f64 = 16.0;
/// What a thread takes with it only once: its stack and its scratch memory.
const OWN_BYTES: f64 = 1.5e6;

/// How many of `busy` threads would go ahead. They are enough to hide each other's misses.
pub fn scouts_for(busy: u32, nodes: &[Capacity]) -> Option<u32> {
    let cores = nodes.get(1)?.cores;
    let scouts = (4 * cores).clamp(8, 32.max(2 * cores));
    (busy >= CROWD_FOR_A_SCOUT * scouts).then_some(scouts)
}

#[derive(Default)]
pub struct Scouts {
    pub threads: u32,
    /// Where the rest would go.
    pub width: usize,
    /// Useful cores, just before they left.
    pub useful_before: f64,
    /// Even if they do well the rest stay for this long, in case the phase is too short to repay their moves.
    pub wait: f64,
    /// What moving all threads would take, and how long the phase had lasted when these left.
    pub all_moves: f64,
    pub lasted: f64,
    pub age: f64,
    pub recent: Recent,
}

#[derive(Default)]
pub struct Recent {
    home: f64,
    away: f64,
    send_rate: f64,
    /// Waits for first copies, for pages to write, and for pages that bounce.
    waits: [f64; 3],
    /// Their sums since the scouts left.
    all_waits: [f64; 3],
    /// What their node owned at first, what has been sent since for their stores, and how much of that it has kept.
    owned_before: Option<u64>,
    sent: f64,
    taken: f64,
}

impl Recent {
    fn is_taking(&self) -> bool {
        let [copies, stores, _] = self.all_waits;
        COPY_FOR_A_STORE * stores > copies
    }
}

impl Scouts {
    /// Returns how many more bytes they have taken from the first node, which it would have to fetch back.
    pub fn on_tick(&mut self, now: &Reading) -> u64 {
        let (recent, weight) = (&mut self.recent, (now.seconds / RECENT).min(1.0));
        self.age += now.seconds;
        let Sample { copy_waits, take_waits, repeat_waits, .. } = now.all;
        let waits = recent.waits.iter_mut().zip([copy_waits, take_waits, repeat_waits]);
        waits.for_each(|(mean, new)| *mean += weight * (new - *mean));
        recent.home += weight * (now.all.useful - now.useful_away - recent.home);
        recent.away += weight * (now.useful_away - recent.away);
        recent.send_rate += weight * (now.top_send_rate - recent.send_rate);
        recent.all_waits = std::array::from_fn(|kind| recent.all_waits[kind] + recent.waits[kind]);
        recent.sent += if recent.is_taking() { now.seconds * now.top_send_rate } else { 0.0 };

        let owned = now.owned_bytes.get(1).copied().unwrap_or(0);
        let gained = owned.saturating_sub(*recent.owned_before.get_or_insert(owned));
        let before = recent.taken;
        recent.taken =
            before.max(recent.sent.min(gained as f64) - OWN_BYTES * f64::from(self.threads));
        (recent.taken - before) as u64
    }

    /// Why the rest should follow now, if they should. The layout has `cores`, and the first node
    /// has `first_cores` of them and a link of `link_rate`. Once their stake `is_spent`, they wait no longer.
    pub fn call(
        &self,
        now: &Reading,
        [first_cores, cores]: [f64; 2],
        link_rate: f64,
        is_spent: bool,
    ) -> Option<String> {
        if now.all.is_streaming {
            return Some(
                "the scouts are copying a table, and all nodes can share that copy".into(),
            );
        }
        let Recent { home, away, send_rate, waits: [copies, stores, repeats], .. } = self.recent;
        let times = (f64::from(now.all.busy) / f64::from(self.threads)).min(link_rate / send_rate);
        let promise = home + (away * times.max(1.0)).min(cores - first_cores);
        let least = (LEAST_PROMISE * first_cores).min((first_cores + cores) / 2.0);
        let gathered = self.useful_before.max(home);
        let is_good = home + away > gathered && promise > least;
        let is_fight = home + away < HARMED * gathered && copies <= repeats + stores;
        let is_starved = send_rate > BUSY_LINK * link_rate && promise <= least;
        let is_drain = stores > copies + repeats || is_starved && self.recent.taken > 0.0;
        let state =
            format!("the scouts keep {away:.1} cores useful on {:.0} MB/s", send_rate / 1e6);
        if is_good {
            (is_spent || self.age > RECENT.max(self.wait))
                .then(|| format!("{state}, so all threads may keep {promise:.0}"))
        } else {
            let only_copy =
                home > HARMED * first_cores && COPY_FOR_A_STORE * (stores + repeats) < copies;
            let price = self.all_moves * if only_copy { 1.0 } else { LASTING_WEIGHT };
            (self.age > (price - self.lasted).max(2.0 * RECENT) && !is_fight && !is_drain)
                .then(|| format!("{state}, and neither fight for pages nor carry them off"))
        }
    }

    pub fn excuse(&self) -> String {
        let Recent { home, away, taken, .. } = self.recent;
        format!(
            "the scouts kept {away:.1} cores useful and took {:.0} MB with them, while the first node \
             went from {:.1} to {home:.1}",
            taken / 1e6,
            self.useful_before
        )
    }
}
