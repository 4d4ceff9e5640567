//! The two drivers: every order of events in a small world, and a random order in a larger one.

use std::fmt::Write;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use stateright::{Checker, Model, Property};

use super::history::state_of;
use super::world::{Event, World};
use super::{Budget, Bug};

pub struct Scenario {
    pub name: &'static str,
    stores: u8,
    members: u8,
    budget: Budget,
    /// Whether it takes more than a few seconds.
    pub large: bool,
}

const NOTHING: Budget = Budget {
    checkpoints: 0,
    takeovers: 0,
    salvages: 0,
    timeouts: 0,
    partitions: 0,
    lost_disks: 0,
    old_disks: 0,
    lost_directories: 0,
    store_changes: 0,
    renewals: 0,
    lone_epochs: 0,
    trims: 0,
};

const fn scenario(name: &'static str, stores: u8, members: u8, budget: Budget) -> Scenario {
    Scenario { name, stores, members, budget, large: false }
}

const fn large(name: &'static str, stores: u8, members: u8, budget: Budget) -> Scenario {
    Scenario { large: true, ..scenario(name, stores, members, budget) }
}

const TWO: Budget = Budget { checkpoints: 2, ..NOTHING };

const MIRRORED: Budget = Budget { lost_directories: 1, salvages: 1, ..TWO };

const CHANGING: Budget = Budget { store_changes: 2, ..TWO };

const RENEWING: Budget = Budget { store_changes: 1, renewals: 2, ..TWO };

const LONELY: Budget = Budget { lone_epochs: 1, partitions: 1, ..RENEWING };

const TRIMMING: Budget = Budget { trims: 1, timeouts: 1, ..CHANGING };

pub const SCENARIOS: [Scenario; 26] = [
    scenario("lost-disk", 3, 3, Budget { checkpoints: 3, timeouts: 1, lost_disks: 1, ..NOTHING }),
    scenario("two-launchers", 2, 2, Budget { takeovers: 1, timeouts: 1, ..TWO }),
    scenario("salvage-meets-commit", 3, 3, Budget { salvages: 1, timeouts: 1, ..TWO }),
    scenario("salvage-after-lost-marks", 2, 2, Budget { salvages: 1, timeouts: 2, ..TWO }),
    scenario("salvage-with-old-disk", 2, 2, Budget { salvages: 1, old_disks: 1, ..TWO }),
    scenario("salvage-and-lead", 2, 2, Budget { salvages: 1, takeovers: 1, ..TWO }),
    scenario("salvage-from-mirrors", 3, 3, Budget { timeouts: 1, ..MIRRORED }),
    scenario("store-left-out", 3, 3, Budget { timeouts: 1, lost_disks: 1, ..CHANGING }),
    large(
        "store-left-out-and-recovery",
        3,
        3,
        Budget { checkpoints: 1, takeovers: 1, timeouts: 1, ..CHANGING },
    ),
    large("store-left-out-and-salvage", 3, 3, Budget { salvages: 1, partitions: 1, ..CHANGING }),
    scenario(
        "third-copies",
        3,
        3,
        Budget { store_changes: 3, trims: 2, checkpoints: 1, ..TRIMMING },
    ),
    large("third-copies-and-recovery", 3, 3, Budget { checkpoints: 1, takeovers: 1, ..TRIMMING }),
    scenario("borrowed-store", 3, 1, Budget { timeouts: 1, lost_disks: 1, ..CHANGING }),
    large(
        "borrowed-store-and-recovery",
        3,
        2,
        Budget { checkpoints: 1, takeovers: 1, timeouts: 1, ..CHANGING },
    ),
    large("borrowed-store-and-salvage", 3, 1, Budget { salvages: 1, partitions: 1, ..CHANGING }),
    large("mirrors-left-behind", 3, 2, Budget { takeovers: 1, partitions: 1, ..MIRRORED }),
    large("recover-onto-spare", 3, 2, Budget { takeovers: 1, timeouts: 1, lost_disks: 1, ..TWO }),
    large("rival-salvages", 3, 3, Budget { salvages: 2, partitions: 1, ..TWO }),
    large("salvage-after-moving", 3, 2, Budget { salvages: 1, takeovers: 1, partitions: 1, ..TWO }),
    large("second-recovery", 3, 2, Budget { takeovers: 2, ..TWO }),
    scenario("renewal", 3, 3, Budget { timeouts: 1, lost_disks: 1, ..RENEWING }),
    large(
        "renewal-and-recovery",
        3,
        3,
        Budget { checkpoints: 1, takeovers: 1, timeouts: 1, ..RENEWING },
    ),
    large("renewal-and-salvage", 3, 3, Budget { salvages: 1, timeouts: 1, ..RENEWING }),
    large(
        "salvage-after-a-drain",
        2,
        2,
        Budget { salvages: 1, takeovers: 1, partitions: 1, ..RENEWING },
    ),
    large(
        "alone-and-recovery",
        3,
        2,
        Budget { takeovers: 1, checkpoints: 1, renewals: 0, ..LONELY },
    ),
    large("alone-and-salvage", 3, 2, Budget { salvages: 1, renewals: 0, ..LONELY }),
];

struct Search(World);

impl Model for Search {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![self.0.clone()]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        world.events(events);
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Search>> {
        vec![Property::always("safe", |_, world: &World| world.history.violation.is_none())]
    }
}

/// The number of states, or the broken promise and the events that broke it.
pub fn exhaust(scenario: &Scenario, bug: Option<Bug>) -> Result<usize, String> {
    let world = World::new(scenario.stores, scenario.members, scenario.budget, bug);
    let search = Search(world).checker().threads(rayon::current_num_threads()).spawn_dfs().join();
    let Some(path) = search.discovery("safe") else { return Ok(search.unique_state_count()) };
    let violation = path.last_state().history.violation.unwrap_or_default();
    Err(explain(violation, &path.into_actions()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Confirmed,
    /// It confirmed nothing until it was left in peace.
    Idle,
}

/// Runs one random job in several ways. With sound disks a salvage has the user's word, and does without some.
pub fn simulate(seed: u64, bug: Option<Bug>) -> Result<Verdict, String> {
    run_job(seed, seed.is_multiple_of(2), (6, 0, 0), bug)?;
    run_job(seed, seed.is_multiple_of(2), (6, 8, 0), bug)?;
    run_job(seed, seed.is_multiple_of(2), (6, 8, 8), bug)?;
    run_job(seed, false, (0, 0, 0), bug)?;
    run_job(seed, true, (0, 0, 0), bug)
}

fn run_job(
    seed: u64,
    may_disk_fail: bool,
    (store_changes, renewals, trims): (u8, u8, u8),
    bug: Option<Bug>,
) -> Result<Verdict, String> {
    let rng = &mut Pcg64::seed_from_u64(seed);
    let (stores, is_old) = (rng.random_range(2..=6), rng.random_bool(0.5));
    let budget = Budget {
        checkpoints: 12,
        takeovers: rng.random_range(0..6),
        salvages: rng.random_range(0..3),
        timeouts: rng.random_range(0..8),
        partitions: rng.random_range(0..4),
        lost_disks: (may_disk_fail && !is_old).into(),
        old_disks: (may_disk_fail && is_old).into(),
        lost_directories: 0,
        store_changes,
        renewals,
        lone_epochs: renewals / 4,
        trims,
    };
    let mut world = World::new(stores, rng.random_range(2..=stores), budget, bug);
    let (mut trace, mut events, mut favourite) = (Vec::new(), Vec::new(), 0);
    for _ in 0..600 {
        events.clear();
        world.events(&mut events);
        if rng.random_ratio(1, 20) {
            favourite = rng.random_range(0..world.launchers.len());
        }
        let weight = |event: &Event| match *event {
            // A majority is enough only because of the marks, so those are aimed at.
            Event::TimeOut(index) if !may_disk_fail && world.launchers[index].is_marking() => 30.0,
            Event::Salvage { .. } if !may_disk_fail => 1.0,
            _ => weight(event, favourite, stores),
        };
        let Ok(event) = events.choose_weighted(rng, weight) else {
            break;
        };
        trace.push(event.clone());
        world.apply(event.clone());
        if let Some(violation) = world.history.violation {
            return Err(format!("seed {seed}: {}", explain(violation, &trace)));
        }
    }
    let has_confirmed = world.history.confirmed.is_some();
    if world.budget.salvages == budget.salvages && !recovers(world) {
        return Err(format!("seed {seed}: {}", explain("a healed job cannot commit", &trace)));
    }
    Ok(if has_confirmed { Verdict::Confirmed } else { Verdict::Idle })
}

/// One launcher runs while the others are as good as paused, and faults are rare.
fn weight(event: &Event, favourite: usize, stores: u8) -> f64 {
    match *event {
        Event::Serve(index) | Event::Cut(index) if index == favourite => 100.0,
        Event::Serve(_) | Event::Cut(_) | Event::ServeLate(_) => 3.0,
        Event::TimeOut(index) if index == favourite => 3.0,
        Event::UseStores(index, _) if index == favourite => 200.0 / f64::from(1 << stores),
        Event::Renew(index) if index == favourite => 200.0,
        Event::Trim(index) if index == favourite => 50.0,
        Event::TakeOver { .. } => 1.0 / f64::from(1 << stores),
        _ => 0.1,
    }
}

/// Whether a new epoch on all that is left commits, if two machines and half of the roll are.
fn recovers(mut world: World) -> bool {
    let (members, index) = (world.alive(), world.launchers.len());
    if members.len() < 2 || !world.stores.directories[0].has_half_in(&members) {
        return true;
    }
    world.budget = Budget { takeovers: 1, checkpoints: 1, ..NOTHING };
    let before = state_of(&world.stores.directories[0]);
    settle(&mut world, Event::TakeOver { directory: 0, members, cut_off_from: None });
    if world.launchers[index].can_cut() {
        settle(&mut world, Event::Cut(index));
    }
    let after = state_of(&world.stores.directories[0]);
    after != before && after == world.history.confirmed && world.history.violation.is_none()
}

/// Applies `event`, and lets the newest launcher do all that it can.
fn settle(world: &mut World, event: Event) {
    world.apply(event);
    let newest = world.launchers.len() - 1;
    while !world.launchers[newest].requests.is_empty() {
        world.apply(Event::Serve(newest));
    }
}

fn explain(violation: &str, events: &[Event]) -> String {
    events.iter().fold(format!("{violation}, after:"), |mut text, event| {
        let _ = write!(text, "\n  {event:?}");
        text
    })
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::super::Store;
    use super::super::history::{FORKED, LOST, WENT_BACK};
    use super::*;

    #[test]
    fn the_small_scenarios_keep_the_promises() {
        for scenario in SCENARIOS.iter().filter(|scenario| !scenario.large) {
            exhaust(scenario, None).unwrap_or_else(|why| panic!("{}: {why}", scenario.name));
        }
    }

    #[test]
    fn random_jobs_keep_the_promises() {
        let run = |seed| simulate(seed, None).unwrap_or_else(|why| panic!("{why}"));
        let verdicts: Vec<_> = (0..4000).into_par_iter().map(run).collect();
        let confirmed = verdicts.iter().filter(|&&verdict| verdict == Verdict::Confirmed).count();
        assert!(confirmed > 2000, "too few commit anything");
    }

    /// Each salvages while a store is away, and another store forgets.
    #[test]
    fn seeds_that_defeat_a_majority_keep_the_promises() {
        for seed in [7123360, 7226084, 7495874, 7834385] {
            simulate(seed, None).unwrap_or_else(|why| panic!("{why}"));
            assert!(simulate(seed, Some(Bug::TrustsMajority)).is_err(), "{seed} tests nothing now");
        }
    }

    /// If each side got by without one store, they would share only one, and here that one forgets.
    #[test]
    fn a_salvage_without_one_store_is_refused_lest_another_forget() {
        let budget = Budget { salvages: 1, takeovers: 2, partitions: 3, lost_disks: 1, ..NOTHING };
        let lead = |directory, members: [u8; 2], cut_off_from| Event::TakeOver {
            directory,
            members: members.into(),
            cut_off_from: Some(cut_off_from),
        };
        let salvage = |bug| {
            let mut world = World::new(3, 3, Budget { checkpoints: 3, ..budget }, bug);
            settle(&mut world, Event::Cut(0));
            settle(&mut world, Event::Salvage { cut_off_from: Some(0) });
            world
        };
        assert_eq!(salvage(None).stores.directories.len(), 1);
        let mut world = salvage(Some(Bug::TrustsMajority));
        for event in [lead(1, [1, 2], 0), Event::Cut(2), Event::Wipe(1)] {
            settle(&mut world, event);
        }
        assert_eq!(world.history.violation, None);
        settle(&mut world, lead(0, [0, 1], 2));
        assert!(world.history.violation.is_some());
    }

    #[test]
    fn mirrors_can_stand_in_for_the_directory_unless_the_job_has_left_them() {
        let budget = Budget { takeovers: 2, partitions: 2, checkpoints: 3, ..MIRRORED };
        let lead = |directory, members: [u8; 2], cut_off_from| Event::TakeOver {
            directory,
            members: members.into(),
            cut_off_from,
        };
        let lose_directory = |bug, cut_off_from| {
            let mut world = World::new(3, 2, budget, bug);
            let (moving, salvage) = (lead(0, [0, 2], Some(1)), Event::Salvage { cut_off_from });
            for event in [Event::Cut(0), moving, Event::Cut(1), Event::LoseDirectory, salvage] {
                settle(&mut world, event);
            }
            world
        };
        let mut world = lose_directory(None, None);
        let before = world.history.confirmed;
        [lead(1, [0, 2], None), Event::Cut(3)].into_iter().for_each(|it| settle(&mut world, it));
        assert!(world.history.violation.is_none() && world.history.confirmed != before);
        assert_eq!(lose_directory(None, Some(2)).stores.directories.len(), 1);
        let trusting = lose_directory(Some(Bug::TrustsOldMirrors), Some(2));
        assert_eq!(trusting.history.violation, Some(WENT_BACK));
    }

    #[test]
    fn a_dead_store_that_is_left_out_stops_no_commit_and_costs_no_copy() {
        let mut world = World::new(4, 4, Budget { lost_disks: 2, ..CHANGING }, None);
        for event in [Event::Cut(0), Event::Kill(1), Event::UseStores(0, [0, 2, 3].into())] {
            settle(&mut world, event);
        }
        let first = world.history.confirmed;
        assert_eq!(world.stores.copies(first.unwrap()), 2);
        settle(&mut world, Event::Cut(0));
        assert!(world.history.confirmed != first && world.history.violation.is_none());
        assert_eq!(world.stores.directories[0].stores(), [0, 2, 3].into());
    }

    /// Whether the last launcher has opened its epoch.
    fn opens_after(stores: u8, events: impl IntoIterator<Item = Event>) -> bool {
        let budget = Budget { takeovers: 2, salvages: 1, lost_disks: 2, ..LONELY };
        let mut world = World::new(stores, stores, budget, None);
        [Event::Cut(0)].into_iter().chain(events).for_each(|it| settle(&mut world, it));
        assert_eq!(world.history.violation, None);
        world.launchers.last().unwrap().can_cut()
    }

    fn lead_on_first(directory: usize) -> Event {
        Event::TakeOver { directory, members: [0].into(), cut_off_from: None }
    }

    #[test]
    fn after_a_renewal_no_former_store_is_needed() {
        use Event::{Kill, Renew, Salvage, UseStores};
        let dead_disk = || [Kill(1), UseStores(0, [0, 2].into())].into_iter();
        assert!(!opens_after(3, dead_disk().chain([Kill(2), lead_on_first(0)])));
        assert!(opens_after(3, dead_disk().chain([Renew(0), Kill(2), lead_on_first(0)])));
        let salvage = Salvage { cut_off_from: None };
        assert!(opens_after(2, [lead_on_first(0), Renew(1), Kill(1), salvage, lead_on_first(1)]));
    }

    #[test]
    fn a_store_that_went_on_alone_is_not_needed() {
        let alone = Event::GoOnAlone { directory: 0, store: 1, cut_off_from: Some(0) };
        assert!(opens_after(2, [alone, Event::Kill(1), lead_on_first(0)]));
    }

    /// A swap that seemed to fail gives a successor a roll, on which the job then goes on.
    #[test]
    fn a_salvage_needs_every_roll_that_a_commit_has_tried() {
        let budget = Budget { checkpoints: 5, store_changes: 4, timeouts: 100, ..NOTHING };
        let world = &mut World::new(6, 6, Budget { takeovers: 1, salvages: 1, ..budget }, None);
        let settle_without = |world: &mut World, event, is_late: &dyn Fn(Option<Store>) -> bool| {
            world.apply(event);
            let newest = world.launchers.len() - 1;
            while let Some(request) = world.launchers[newest].requests.front() {
                let event = if is_late(request.store()) { Event::TimeOut } else { Event::Serve };
                world.apply(event(newest));
            }
        };
        let rolls: [&[Store]; 4] = [&[0, 1, 2], &[0, 1], &[1, 2, 3, 4], &[0, 5]];
        for (turn, roll) in rolls.into_iter().enumerate() {
            settle(world, Event::UseStores(0, roll.iter().copied().collect()));
            settle_without(world, Event::Cut(0), &|store| store.is_none() && turn > 1);
        }
        world.apply(Event::ServeLate(0));
        let (before, is_old) = (world.history.confirmed, |it| matches!(it, Some(0 | 1 | 5)));
        let lead = Event::TakeOver { directory: 0, members: [3, 4].into(), cut_off_from: None };
        settle_without(world, lead, &is_old);
        settle_without(world, Event::Cut(1), &is_old);
        assert!(world.history.confirmed != before && world.history.violation.is_none());
        settle_without(world, Event::Salvage { cut_off_from: None }, &|it| {
            matches!(it, Some(2..5))
        });
        assert_eq!(world.stores.directories.len(), 1, "it went back past a confirmed checkpoint");
    }

    /// The order arrives after that store has been taken back, and has been given a copy.
    #[test]
    fn a_store_that_is_left_out_must_not_be_dismissed() {
        let scenario =
            SCENARIOS.iter().find(|it| it.name == "store-left-out-and-recovery").unwrap();
        assert!(exhaust(scenario, Some(Bug::DismissesLeftOut)).unwrap_err().contains(LOST));
    }

    #[test]
    fn a_borrowed_store_must_not_be_dismissed() {
        let scenario =
            SCENARIOS.iter().find(|it| it.name == "borrowed-store-and-recovery").unwrap();
        assert!(exhaust(scenario, Some(Bug::DismissesBorrowed)).unwrap_err().contains(LOST));
    }

    #[test]
    fn a_copy_that_has_been_told_to_go_must_not_count() {
        let named = |name| SCENARIOS.iter().find(|it| it.name == name).unwrap();
        assert!(
            exhaust(named("third-copies"), Some(Bug::DiscardsUnheard)).unwrap_err().contains(LOST)
        );
        let dismissing = named("third-copies-and-recovery");
        assert!(exhaust(dismissing, Some(Bug::TrustsDismissed)).unwrap_err().contains(LOST));
    }

    #[test]
    fn a_borrowed_store_must_be_fenced() {
        let scenario = &scenario(
            "",
            3,
            2,
            Budget { checkpoints: 1, takeovers: 1, lone_epochs: 1, store_changes: 1, ..NOTHING },
        );
        assert!(exhaust(scenario, Some(Bug::UsesUnfenced)).unwrap_err().contains(LOST));
    }

    #[test]
    fn seeded_bugs_are_caught() {
        for bug in [Bug::NoFences, Bug::MarksUnheard, Bug::NoOpening, Bug::SweepsFailedCommits] {
            let caught =
                (0..20_000).into_par_iter().find_map_any(|seed| simulate(seed, Some(bug)).err());
            let why = caught.unwrap_or_else(|| panic!("{bug:?} was not caught"));
            let mut small = SCENARIOS.iter().filter(|scenario| !scenario.large);
            assert!(small.any(|it| exhaust(it, Some(bug)).is_err()), "{bug:?} passed the search");
            assert!([FORKED, WENT_BACK, LOST].iter().any(|it| why.contains(it)), "{bug:?}: {why}");
        }
    }
}
