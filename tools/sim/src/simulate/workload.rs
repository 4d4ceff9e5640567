//! Random programs that must finish, and whose counters must add up.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tessellate_lines::Line;
use tessellate_protocol::futex::{ANY_BITSET, Requeue};
use tessellate_protocol::mapping::{Area, Request};
use tessellate_types::{
    Access, Addr, Backing, Extent, FanOut, FileId, Mapping, NodeId, PAGE_SIZE, Page, Prot, Region,
    Span,
};

use super::Random;
use crate::model::page::{RACED_WORD, word, zone_boundary};
use crate::model::program::{self, Op};
use crate::model::{Fate, Plan};

/// The most pages in one instruction.
const WIDEST: u32 = 3;
/// An upgrade reserves a second frame for each page that is already there.
const LEAST_BUDGET: u32 = 2 * WIDEST;
const ROOMY: u32 = u32::MAX;

/// Every node reads one page. Then one of them writes it, and they all read it again.
pub fn crowd(random: &mut Random) -> Plan {
    let nodes = *[600, 800, 1000].choose(random).expect("not empty");
    let first = zone_boundary(1);
    let [hot, arrived, all_here, written] =
        [0, 1, 2, 3].map(|index| Extent(first.0 + index).page(0).addr());

    let mut reader = vec![Op::Load(hot), Op::Increment(arrived), Op::JumpUnless(nodes - 1, 3)];
    reader.extend(program::announce(all_here));
    reader.extend(program::join(written));
    reader.push(Op::Load(hot));
    let writer = [program::join(all_here), vec![Op::Increment(hot)], program::announce(written)];

    let mut threads: Vec<_> = NodeId::all(nodes as u16).map(|at| (at, reader.clone())).collect();
    threads.push((NodeId(0), writer.concat()));
    Plan {
        budgets: vec![ROOMY; nodes as usize],
        pages: [hot, arrived, all_here, written].map(Addr::page).into(),
        threads,
        totals: [(hot, 1), (arrived, nodes)].into(),
        fan_out: fan_out(random),
        ..Plan::default()
    }
}

/// A few threads for each node, doing a bit of everything to a few pages.
pub fn mixed(random: &mut Random) -> Plan {
    let nodes: u16 = match random.random_range(0..200) {
        0 => random.random_range(65..=1000),
        1..=20 => random.random_range(7..=64),
        _ => random.random_range(2..=6),
    };
    let threads = random.random_range(2..=(3 * usize::from(nodes)).min(usize::from(nodes) + 12));
    let length = random.random_range(1..=(400 / threads).clamp(2, 40));

    let budgets = budgets(random, nodes);
    let mut writer = Writer::new(random, nodes);
    writer.plan.budgets = budgets;
    // Waits, requeues and time-outs seldom meet on one word when there is much else to do.
    if writer.random.random_bool(0.2) {
        writer.weights = [1, 0, 0, 0, 20, 0, 0];
        writer.scratch.truncate(3);
    }
    let barrier = writer.random.random_bool(0.4).then_some(threads as u32);
    for id in 0..threads {
        let node = NodeId(writer.random.random_range(0..nodes));
        let program = writer.program(id, length, barrier);
        writer.plan.threads.push((node, program));
    }
    let mut plan = writer.plan;
    plan.fan_out = fan_out(random);
    if random.random_bool(0.4) {
        add_checkpoints(random, &mut plan);
    }
    if random.random_bool(0.25) {
        add_borrowers(random, &mut plan);
    }
    plan
}

fn add_borrowers(random: &mut Random, plan: &mut Plan) {
    let share = *[0.3, 0.8, 1.0].choose(random).expect("not empty");
    for id in 0..plan.threads.len() {
        let guesses = Vec::from_iter((0..random.random_range(0..6)).map(|_| {
            let page = *plan.pages.choose(random).expect("not empty");
            let access = if random.random() { Access::Read } else { Access::Write };
            (Line::of(word(page, random.random_range(0..=RACED_WORD))), access)
        }));
        plan.borrowers.extend(random.random_bool(share).then_some((id, guesses)));
    }
}

/// Mostly so small that a few nodes make a tree, and have to wait for a supplier.
fn fan_out(random: &mut Random) -> FanOut {
    let (usual, flat) = (FanOut::default(), FanOut::FLAT);
    let recalls = [1, 2, 2, 3, usual.recalls, flat.recalls];
    let supplied_pages = [1, 1, 8, usual.supplied_pages, flat.supplied_pages];
    FanOut {
        recalls: *recalls.choose(random).expect("not empty"),
        supplied_pages: *supplied_pages.choose(random).expect("not empty"),
        successors: *[flat.successors, 1, usual.successors, usual.successors]
            .choose(random)
            .expect("not empty"),
    }
}

/// Node 0 always has room, so that there is somewhere to evict to.
fn budgets(random: &mut Random, nodes: u16) -> Vec<u32> {
    let tight = *[0.0, 0.0, 0.5, 0.8].choose(random).expect("not empty");
    let budget = |node| match node > 0 && random.random_bool(tight) {
        true => random.random_range(LEAST_BUDGET..2 * LEAST_BUDGET),
        false => ROOMY,
    };
    (0..nodes).map(budget).collect()
}

fn add_checkpoints(random: &mut Random, plan: &mut Plan) {
    for _ in 0..random.random_range(1..=8) {
        let fates = [Fate::GivenUp, Fate::Uncommitted, Fate::Committed];
        plan.rounds.push(fates[random.random_range(0..6).min(2)]);
    }
    for _ in 0..random.random_range(0..=2) {
        let nodes = random.random_range(1..=plan.budgets.len() as u16 + 2);
        plan.restarts.push(budgets(random, nodes));
    }
}

struct Writer<'a> {
    random: &'a mut Random,
    plan: Plan,
    /// How often each kind of fragment is chosen.
    weights: [u32; 7],
    /// The pages whose mappings change. They lie between the others, and may share their extents.
    churned: Vec<Page>,
    /// Words that anything may be done to. Some are on churned pages.
    scratch: Vec<Addr>,
    counters: Vec<Addr>,
    /// Each with the counter that it guards.
    mutexes: [(Addr, Addr); 2],
    condition: Addr,
    arrived: Addr,
    /// Thread `n` sets flag `n` as it exits.
    exits: [Addr; 2],
}

impl<'a> Writer<'a> {
    fn new(random: &'a mut Random, nodes: u16) -> Self {
        // The pages lie on both sides of a boundary between two authorities.
        let middle = zone_boundary(random.random_range(0..u64::from(nodes))).page(0).0;
        let (reach, count) =
            *[(4, 6), (8, 12), (70, 8), (140, 8), (70, 24)].choose(random).expect("not empty");
        let lowest = if random.random_bool(0.3) { middle } else { middle - reach };
        let mut pages = BTreeSet::new();
        while pages.len() < count {
            pages.insert(Page(lowest + random.random_range(0..2 * reach)));
        }
        let pages = Vec::from_iter(pages);

        let churned = pages[2..count - 2][..random.random_range(1..=count / 3)].to_vec();
        let words = |page: &Page| (0..RACED_WORD).map(|index| word(*page, index)).collect();
        let (mut steady, mut scratch): (Vec<Addr>, Vec<Addr>) = Default::default();
        for page in &pages {
            let list = if churned.contains(page) { &mut scratch } else { &mut steady };
            list.append(&mut words(page));
        }
        steady.shuffle(random);
        scratch.shuffle(random);
        let mut take = || steady.pop().expect("four steady pages have twelve words");
        scratch.truncate(random.random_range(1..=6));
        scratch.push(take());
        Writer {
            weights: std::array::from_fn(|kind| {
                [0, 1, 4][random.random_range(usize::from(kind == 0)..3)]
            }),
            mutexes: [(take(), take()), (take(), take())],
            condition: take(),
            arrived: take(),
            exits: [take(), take()],
            counters: steady,
            plan: Plan { pages, ..Plan::default() },
            random,
            churned,
            scratch,
        }
    }

    fn program(&mut self, id: usize, length: usize, barrier: Option<u32>) -> Vec<Op> {
        let mut fragments: Vec<_> = (0..length).map(|_| self.fragment()).collect();
        if let Some(threads) = barrier {
            let barrier =
                program::barrier(self.mutexes[0].0, self.condition, self.arrived, threads);
            fragments.insert(self.random.random_range(0..=length), barrier);
            self.count(self.arrived);
        }
        match self.exits.get(id) {
            Some(flag) => fragments.push(program::announce(*flag)),
            None if self.random.random_bool(0.3) => {
                fragments.push(program::join(self.exits[id % 2]));
            }
            None => {}
        }
        fragments.concat()
    }

    fn fragment(&mut self) -> Vec<Op> {
        let kinds: [usize; 7] = std::array::from_fn(|kind| kind);
        let kind = kinds.choose_weighted(self.random, |kind| self.weights[*kind]);
        vec![match kind.expect("the first weight is never zero") {
            0 => Op::Load(self.any_word()),
            1 => Op::Swap(self.scratch_word(), self.random.random_range(0..2)),
            2 => self.increment(),
            3 => self.wide(),
            4 => self.futex(),
            5 => Op::Change(self.change()),
            _ => {
                let (mutex, counter) = self.mutexes[self.random.random_range(0..2)];
                return program::locked_increment(mutex, self.count(counter));
            }
        }]
    }

    fn increment(&mut self) -> Op {
        match self.random.random_range(0..5) {
            0 => Op::Increment(self.scratch_word()),
            _ => Op::Increment(self.counted_word()),
        }
    }

    /// It is skipped if any word is not mapped, so it keeps to scratch words or to counters.
    fn wide(&mut self) -> Op {
        let on_scratch = self.random.random_bool(0.3);
        let words = (0..self.random.random_range(2..=WIDEST)).map(|_| {
            let access = if self.random.random() { Access::Read } else { Access::Write };
            match access {
                _ if on_scratch => (self.scratch_word(), access),
                Access::Read => (self.counter(), access),
                Access::Write => (self.counted_word(), access),
            }
        });
        let accesses = Vec::from_iter(words);
        if self.random.random() {
            return Op::Wide(accesses);
        }
        let host = NodeId(self.random.random_range(0..self.plan.budgets.len() as u16));
        let host = self.random.random_bool(0.2).then_some(host);
        let lends = accesses.iter().filter(|_| self.random.random_bool(0.7)).map(|it| it.0.page());
        Op::Visit(program::Visit { host, lends: lends.collect(), accesses })
    }

    /// Nothing promises to wake these waits, so they have time-outs.
    fn futex(&mut self) -> Op {
        let (word, other) = (self.scratch_word(), self.scratch_word());
        let random = &mut *self.random;
        let bitset = [1, 2, ANY_BITSET, ANY_BITSET][random.random_range(0..4)];
        let expected = u32::from(random.random_bool(0.2));
        let count = [1, 1, 2, u32::MAX][random.random_range(0..4)];
        match random.random_range(0..4) {
            0 => Op::Wake { word, count, bitset },
            1 => {
                let expected = random.random_bool(0.5).then_some(expected);
                let wake = random.random_range(0..2);
                Op::Requeue(Requeue { from: word, expected, wake, limit: count }, other)
            }
            _ => Op::Wait { word, expected: Some(expected), bitset, timed: true },
        }
    }

    fn change(&mut self) -> Request {
        let random = &mut *self.random;
        let [a, b] = [(); 2].map(|()| *self.churned.choose(random).expect("not empty"));
        let span = Span { start: a.min(b).addr(), end: a.max(b).span().end };
        let prot = [Prot::NONE, Prot::READ, Prot::READ_WRITE, Prot::READ_WRITE];
        let prot = prot[random.random_range(0..4)];
        let backing = Backing::File { file: FileId(random.random_range(0..1000)), offset: 0 };
        let mapping = Mapping { backing, ..Mapping::anonymous(prot) };
        match random.random_range(0..11) {
            0 => Request::Replace(span, None),
            1 | 2 => Request::Replace(span, Some(mapping)),
            3 | 4 => Request::Protect(span, prot),
            5 => Request::MapVacant(Region { span, mapping }),
            6 => Request::MapAnywhere { len: PAGE_SIZE, mapping, area: Area::Own },
            7 | 8 => Request::LeaveTo(span, NodeId(0)),
            _ => Request::Exposed(span),
        }
    }

    fn any_word(&mut self) -> Addr {
        if self.random.random() { self.scratch_word() } else { self.counter() }
    }

    fn scratch_word(&mut self) -> Addr {
        *self.scratch.choose(self.random).expect("not empty")
    }

    fn counter(&mut self) -> Addr {
        *self.counters.choose(self.random).expect("not empty")
    }

    fn counted_word(&mut self) -> Addr {
        let counter = self.counter();
        self.count(counter)
    }

    fn count(&mut self, counter: Addr) -> Addr {
        *self.plan.totals.entry(counter).or_default() += 1;
        counter
    }
}
