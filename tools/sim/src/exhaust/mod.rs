//! Tries every order of events in a small cluster, with `stateright`.
//!
//! Disturbances may happen at any moment or never, so the audit must pass in every state in which
//! nothing else is left to happen. That rules out deadlocks and lost wake-ups. It does not rule
//! out going round in circles, which is left to the simulator.

mod scenario;
mod scenarios;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use scenario::Scenario;
pub use scenarios::scenarios;
use stateright::{Checker, HasDiscoveries, Model, Property};
use tessellate_types::{NodeId, PageSet};

use crate::coverage::{Coverage, Mark};
use crate::failure::{self, Failure};
use crate::model::{Cluster, Driver, Event, Memo};

const PROMISES: &str = "the promises hold";

pub struct Report {
    pub states: usize,
    pub transitions: usize,
    /// Paths that the scenario is meant to test, and never takes.
    pub missed: Vec<Mark>,
}

/// Searches the whole scenario, breadth first, so that a failure comes with a short trace.
pub fn check(scenario: &Scenario) -> Result<Report, Failure> {
    let replay = format!("exhaust {}", scenario.name);
    let taken = scenario.must_reach.iter().map(|mark| (*mark, AtomicBool::new(false))).collect();
    let search = Search { scenario: scenario.clone(), replay: replay.clone(), taken };
    let checker = search.checker().threads(rayon::current_num_threads());
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();

    if let Some(path) = checker.discovery(PROMISES) {
        let mut violation = path.last_state().violation().expect("it was found wanting");
        for action in path.into_actions() {
            violation += &format!("\n  {:?}", *action.event);
        }
        return Err(Failure { violation, replay });
    }
    let missed = checker.model().taken.iter().filter(|(_, taken)| !taken.load(Relaxed));
    Ok(Report {
        states: checker.unique_state_count(),
        transitions: checker.state_count(),
        missed: missed.map(|(mark, _)| *mark).collect(),
    })
}

struct Search {
    scenario: Scenario,
    replay: String,
    taken: Vec<(Mark, AtomicBool)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    cluster: Cluster,
    /// In an order that does not depend on how they came about, except within a lane.
    pending: Vec<Memo<Event>>,
}

#[derive(Clone, Debug, PartialEq)]
struct Action {
    event: Memo<Event>,
    withhold: PageSet,
}

/// Mapping messages between two nodes keep their order.
fn lane(event: &Event) -> Option<(NodeId, NodeId)> {
    match *event {
        Event::Mapping { from, to, .. } => Some((from, to)),
        _ => None,
    }
}

impl State {
    fn violation(&self) -> Option<String> {
        let at_rest = self.pending.iter().all(|event| matches!(**event, Event::Disturb(_)));
        match self.cluster.violation() {
            None if at_rest => self.cluster.audit().err(),
            violation => violation.map(str::to_owned),
        }
    }

    fn apply(&mut self, scenario: &Scenario, action: Action) -> Coverage {
        let index = self.pending.iter().position(|event| event.digest() == action.event.digest());
        self.pending.remove(index.expect("only a pending event can happen"));

        let (pending, withhold) = (&mut self.pending, action.withhold);
        let mut choices = Choices { scenario, withhold, pending, coverage: Coverage::default() };
        self.cluster.apply(&mut choices, (*action.event).clone());
        let coverage = choices.coverage;

        self.pending.retain(|event| !self.cluster.is_moot(event));
        self.pending.sort_by_key(|event| lane(event).ok_or_else(|| event.digest()));
        coverage
    }
}

impl Model for Search {
    type State = State;
    type Action = Action;

    /// Runs the setting-up threads one after another, and then starts the others.
    fn init_states(&self) -> Vec<State> {
        failure::checking(&self.replay);
        let scenario = &self.scenario;
        let mut state = State { cluster: Cluster::new(scenario.plan.clone()), pending: Vec::new() };
        if scenario.rights_lent {
            state.cluster.lend_rights();
        }
        let mut starts = scenario.plan.first_events().map(Memo::new);
        let plain = Scenario { want: PageSet::EMPTY, holds: false, ..scenario.clone() };
        let mut parked = Vec::new();
        let preparations = scenario.preparations.iter().map(|it| Memo::new(Event::Disturb(*it)));
        for start in starts.by_ref().take(scenario.setting_up).chain(preparations) {
            state.pending.push(start);
            while let Some(event) = state.pending.first().cloned() {
                match *event {
                    Event::TimeOut(_) => parked.push(state.pending.remove(0)),
                    _ => drop(state.apply(&plain, Action { event, withhold: PageSet::EMPTY })),
                }
            }
        }
        let disturbances = scenario.disturbances.iter().map(|it| Memo::new(Event::Disturb(*it)));
        state.pending.extend(starts.chain(disturbances).chain(parked));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut last_lane = None;
        for event in &state.pending {
            let behind = std::mem::replace(&mut last_lane, lane(event));
            if behind.is_none() || behind != last_lane {
                let choices = self.scenario.withholdings.iter();
                actions.extend(choices.map(|&withhold| Action { event: event.clone(), withhold }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        failure::checking(&self.replay);
        let mut next = state.clone();
        let coverage = next.apply(&self.scenario, action);
        for (mark, taken) in &self.taken {
            if coverage.count(*mark) > 0 && !taken.load(Relaxed) {
                taken.store(true, Relaxed);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |_, state: &State| state.violation().is_none())]
    }
}

/// The policy for one step.
struct Choices<'a> {
    scenario: &'a Scenario,
    withhold: PageSet,
    pending: &'a mut Vec<Memo<Event>>,
    coverage: Coverage,
}

impl Driver for Choices<'_> {
    fn post(&mut self, event: Event) {
        // A thread that is out of room keeps asking, and the search must stay finite.
        let repeated =
            matches!(event, Event::Adopt { .. }) && self.pending.iter().any(|it| **it == event);
        if !repeated {
            self.pending.push(Memo::new(event));
        }
    }

    fn start_afresh(&mut self, _: u16) {
        self.pending.clear();
    }

    fn note(&mut self, mark: Mark) {
        self.coverage.note(mark);
    }

    fn want(&mut self) -> PageSet {
        self.scenario.want
    }

    fn withhold(&mut self) -> PageSet {
        self.withhold
    }

    /// A policy that never lets go of its own accord.
    fn hold(&mut self) -> Duration {
        if self.scenario.holds { Duration::MAX } else { Duration::ZERO }
    }

    fn pick(&mut self, _: usize) -> usize {
        0
    }

    fn adopter(&mut self, nodes: u16) -> NodeId {
        NodeId(nodes - 1)
    }

    /// The one store that could do harm, just after a copy, happens regardless.
    fn races(&mut self) -> bool {
        false
    }

    fn dawdles(&mut self) -> bool {
        false
    }

    /// Handling it next is one of the orders that are tried.
    fn loops_back(&mut self) -> bool {
        false
    }

    fn delays_shootdown(&mut self) -> bool {
        self.scenario.delays_shootdowns
    }
}
