//! Random timing, faults and policy.
//!
//! Each run first draws how likely each thing is, often choosing never. Runs that do a little of
//! everything are all alike, and one nuisance tends to hide the damage of another.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tessellate_protocol::coherence::{CENTRAL, Goal, LONGEST_HOLD, Need};
use tessellate_types::{NodeId, Page, PageSet};

use super::Random;
use super::schedule::{Entry, Schedule, Time};
use crate::coverage::{Coverage, Mark};
use crate::model::page::PARTS;
use crate::model::{Cluster, Disturbance, Driver, Event, Lending, Loan, Plan};

/// The usual time that a message takes.
const HOP: Time = 100;

pub struct Weather {
    pub coverage: Coverage,
    random: Random,
    schedule: Schedule,
    climate: Climate,
    outages: Vec<(Outage, Time)>,
    /// In events.
    storm_left: usize,
    nodes: u16,
    threads: usize,
    pages: Vec<Page>,
    /// Only later seeds do, so that the earlier ones run as they always have.
    pub lends_excerpts: bool,
}

/// The longest times, and the chances at each opportunity.
struct Climate {
    run_time: Time,
    hold_time: Time,
    time_out: Time,
    round_gap: Time,
    straggle: f64,
    want: f64,
    withhold: f64,
    hold: f64,
    race: f64,
    dawdle: f64,
    loop_back: f64,
    slow_shootdown: f64,
    migrate: f64,
    prefetch: f64,
    evict: f64,
    outage: f64,
    hand_over: f64,
    split: f64,
    join: f64,
}

/// The transport delivers exactly once, so a broken link only makes its messages late.
#[derive(Clone, Copy)]
enum Outage {
    Pause(NodeId),
    /// In this direction only.
    Link(NodeId, NodeId),
    /// Between the nodes below this one and the rest.
    Partition(NodeId),
}

impl Climate {
    fn draw(random: &mut Random) -> Climate {
        let mut time = || [HOP / 10, HOP, 10 * HOP][random.random_range(0..3)];
        let (run_time, hold_time, time_out, round_gap) = (time(), time(), 10 * time(), 20 * time());
        let mut chance = |most: f64| most * [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
        Climate {
            run_time,
            hold_time,
            time_out,
            round_gap,
            straggle: chance(0.2),
            want: chance(1.0),
            hold: chance(1.0),
            withhold: chance(1.0),
            race: chance(0.3),
            dawdle: chance(0.3),
            loop_back: chance(1.0),
            slow_shootdown: chance(1.0),
            migrate: chance(0.05),
            prefetch: chance(0.1),
            evict: chance(0.1),
            outage: chance(0.01),
            hand_over: chance(0.05),
            split: chance(0.1),
            join: chance(0.1),
        }
    }
}

impl Weather {
    pub fn new(plan: &Plan, instructions: usize, mut random: Random) -> Weather {
        Weather {
            coverage: Coverage::default(),
            schedule: Schedule::default(),
            climate: Climate::draw(&mut random),
            outages: Vec::new(),
            storm_left: random.random_range(0..10 * instructions),
            nodes: plan.budgets.len() as u16,
            threads: plan.threads.len(),
            pages: plan.pages.clone(),
            lends_excerpts: false,
            random,
        }
    }

    pub fn storm_left(&self) -> usize {
        self.storm_left
    }

    pub fn next(&mut self, cluster: &Cluster) -> Option<Event> {
        loop {
            let entry = self.schedule.pop()?;
            if let Some((end, mark)) = self.obstacle(cluster, &entry) {
                self.note(mark);
                self.schedule.put(end + self.random.random_range(0..HOP), entry);
                continue;
            }
            if self.storm_left > 0 {
                self.storm_left -= 1;
                self.storm();
            }
            return Some(self.schedule.open(entry));
        }
    }

    /// When the outage that is in this entry's way will end.
    fn obstacle(&mut self, cluster: &Cluster, entry: &Entry) -> Option<(Time, Mark)> {
        let (from, to) = match entry {
            &(Entry::Lane(from, to)
            | Entry::Event(
                Event::Coherence { from, to, .. }
                | Event::HomeEntries { from, to, .. }
                | Event::Lending(to, Lending::Record(from, _))
                | Event::Adopt { from, to, .. },
            )) => (from, to),
            Entry::Event(event) => (cluster.scene(event), cluster.scene(event)),
        };
        self.outages.retain(|(_, end)| *end > self.schedule.now);
        self.outages.iter().find_map(|&(outage, end)| match outage {
            Outage::Pause(node) => (node == to).then_some((end, Mark::HeldUpByPause)),
            Outage::Link(a, b) => ((a, b) == (from, to)).then_some((end, Mark::HeldUpByBrokenLink)),
            Outage::Partition(first) => {
                ((from < first) != (to < first)).then_some((end, Mark::HeldUpByBrokenLink))
            }
        })
    }

    fn storm(&mut self) {
        if self.lends_excerpts && self.random.random_bool(0.2) {
            let (page, reader) = (self.any_page(), self.pick(3) as u64);
            let loan = Loan { reader, extent: page.extent(), pages: page.as_set() | self.want() };
            let lender = self.any_node();
            self.post(Event::Disturb(Disturbance::Excerpt(lender, loan)));
        }
        if self.random.random_bool(self.climate.migrate) {
            let migrate = Disturbance::Migrate(self.pick(self.threads), self.any_node());
            self.post(Event::Disturb(migrate));
        }
        if self.random.random_bool(self.climate.prefetch) {
            let prefetch = Disturbance::Prefetch(self.any_node(), self.any_need());
            self.post(Event::Disturb(prefetch));
        }
        if self.random.random_bool(self.climate.prefetch / 2.0) {
            let page = self.any_page();
            for _ in 0..=self.pick(3) {
                let (node, pages) = (self.any_node(), page.as_set() | self.want());
                self.post(Event::Disturb(Disturbance::CopyAlongChain(node, page.extent(), pages)));
            }
        }
        if self.random.random_bool(self.climate.prefetch) {
            let protect = Disturbance::ProtectAhead(self.any_node(), self.any_page().extent());
            self.post(Event::Disturb(protect));
        }
        if self.random.random_bool(self.climate.evict) {
            let (node, page) = (self.any_node(), self.any_page());
            let pages = page.as_set() | self.some_pages(0.5);
            self.post(Event::Disturb(Disturbance::DropSpares(node, page.extent(), pages)));
        }
        if self.random.random_bool(self.climate.evict / 10.0) {
            let node = self.any_node();
            self.post(Event::Disturb(Disturbance::ForgetRights(node)));
        }
        if self.random.random_bool(self.climate.hand_over) {
            let home = self.any_page().extent().home(self.nodes);
            let node = [home, CENTRAL][self.pick(2)];
            self.post(Event::Disturb(Disturbance::HandOver(node)));
        }
        if self.random.random_bool(self.climate.split) {
            let split = Disturbance::Split(self.any_node(), self.any_page());
            self.post(Event::Disturb(split));
        }
        if self.random.random_bool(self.climate.join) {
            let join = Disturbance::Join(self.any_node(), self.any_page());
            self.post(Event::Disturb(join));
        }
        if self.outages.len() < 4 && self.random.random_bool(self.climate.outage) {
            let (a, b) = (self.any_node(), self.any_node());
            let outage = [Outage::Pause(a), Outage::Link(a, b), Outage::Partition(a)][self.pick(3)];
            let end = self.schedule.now + self.random.random_range(HOP..100 * HOP);
            self.outages.push((outage, end));
        }
    }

    fn any_node(&mut self) -> NodeId {
        NodeId(self.random.random_range(0..self.nodes))
    }

    fn any_page(&mut self) -> Page {
        *self.pages.choose(&mut self.random).expect("a plan has pages")
    }

    /// For a page or for some of its parts, with or without any that a holder must give up.
    fn any_need(&mut self) -> Need {
        let (page, nth) = (self.any_page(), self.pick(3 * PARTS.len()));
        let (extent, units, goals) = match PARTS.get(nth) {
            Some(&parts) => (page.part_extents()[nth], parts, 2),
            None => (page.extent(), page.as_set(), 3),
        };
        let goal = [Goal::Read, Goal::Write, Goal::Adopt][self.pick(goals)];
        let want = units | self.want();
        Need { extent, goal, pages: want & self.some_pages(0.5), want }
    }

    fn some_pages(&mut self, chance: f64) -> PageSet {
        match self.random.random_bool(chance) {
            true if self.random.random_bool(0.3) => PageSet::ALL,
            true => PageSet(self.random.random()),
            false => PageSet::EMPTY,
        }
    }
}

impl Driver for Weather {
    fn post(&mut self, event: Event) {
        let usual = match event {
            Event::Run(_) => self.climate.run_time,
            Event::Unpin(..) | Event::Timer(..) => self.climate.hold_time,
            Event::TimeOut(_) => self.climate.time_out,
            Event::Disturb(Disturbance::Checkpoint) | Event::Preserve(..) => self.climate.round_gap,
            Event::Disturb(Disturbance::Crash) => 4 * self.climate.round_gap,
            _ => 2 * HOP,
        };
        let longest =
            if self.random.random_bool(self.climate.straggle) { 20 * usual } else { usual };
        self.schedule.add(self.random.random_range(1..=longest), event);
    }

    fn start_afresh(&mut self, nodes: u16) {
        self.schedule.clear();
        self.nodes = nodes;
    }

    fn note(&mut self, mark: Mark) {
        self.coverage.note(mark);
    }

    fn want(&mut self) -> PageSet {
        self.some_pages(self.climate.want)
    }

    fn withhold(&mut self) -> PageSet {
        self.some_pages(self.climate.withhold)
    }

    fn hold(&mut self) -> Duration {
        let holds = self.random.random_bool(self.climate.hold);
        if holds { LONGEST_HOLD / self.random.random_range(1..=3) } else { Duration::ZERO }
    }

    fn pick(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }

    fn adopter(&mut self, _: u16) -> NodeId {
        self.any_node()
    }

    fn races(&mut self) -> bool {
        self.random.random_bool(self.climate.race)
    }

    fn dawdles(&mut self) -> bool {
        self.storm_left > 0 && self.random.random_bool(self.climate.dawdle)
    }

    fn loops_back(&mut self) -> bool {
        self.random.random_bool(self.climate.loop_back)
    }

    fn delays_shootdown(&mut self) -> bool {
        self.random.random_bool(self.climate.slow_shootdown)
    }
}
