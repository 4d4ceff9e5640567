//! Recordings of real programs, made by `scripts/record-placement`, in which the job was gathered
//! and spread in turn.
//!
//! A replay keeps count of the useful work done. At each tick it plays from the stretch of the
//! recording that has the layout in force and is nearest to that much work. After a change it plays
//! a stretch's first half, so it pays for every warm-up and for every return of the pages. Where
//! few threads have work, it takes the layout to make no difference.

use tessellate_types::Capacity;

use crate::placement::{Controller, Reading, Sample, Spot};

const NODE: Capacity = Capacity { cores: 4, memory_bytes: 1 << 40 };

/// Ticks in one layout, each with the work that was done before it.
struct Stretch {
    is_spread: bool,
    ticks: Vec<(f64, Reading)>,
}

impl Stretch {
    fn halves(&self) -> [&[(f64, Reading)]; 2] {
        self.ticks.split_at(self.ticks.len() / 2).into()
    }

    fn warm_mean(&self, of: impl Fn(&Sample) -> f64) -> f64 {
        let [_, warm] = self.halves();
        warm.iter().map(|tick| of(&tick.1.all)).sum::<f64>() / warm.len() as f64
    }

    fn is_crowded(&self) -> bool {
        self.warm_mean(|all| (all.awake + all.stalled).into()) > NODE.cores.into()
    }
}

struct Recording {
    stretches: Vec<Stretch>,
    work: f64,
}

impl Recording {
    fn read(name: &str) -> Recording {
        let path = format!("{}/recordings/{name}.txt", env!("CARGO_MANIFEST_DIR"));
        let (mut stretches, mut work) = (Vec::<Stretch>::new(), 0.0);
        for line in std::fs::read_to_string(path).unwrap().lines() {
            let (is_spread, reading) = parse(line);
            if stretches.last().is_none_or(|last| last.is_spread != is_spread) {
                stretches.push(Stretch { is_spread, ticks: Vec::new() });
            }
            let before = work;
            work += reading.all.useful * reading.seconds;
            stretches.last_mut().unwrap().ticks.push((before, reading));
        }
        // The last may have been cut short.
        let work = stretches.pop().unwrap().ticks[0].0;
        stretches.retain(|it| !it.is_spread || it.is_crowded());
        Recording { stretches, work }
    }

    fn nearest(&self, is_spread: bool, done: f64) -> &Stretch {
        let distance = |it: &Stretch| (it.ticks[0].0 - done).max(done - it.ticks.last().unwrap().0);
        let in_layout = |is_spread| {
            let alike = self.stretches.iter().filter(|it| it.is_spread == is_spread);
            alike.min_by(|a, b| distance(a).total_cmp(&distance(b))).unwrap()
        };
        in_layout(is_spread && in_layout(false).is_crowded())
    }

    /// Returns how long it took, and how often it was spread. `choose` is given the last tick and
    /// the work done, and may change the layout.
    fn replay(&self, mut choose: impl FnMut(&Reading, f64) -> Option<bool>) -> (f64, u32) {
        let (mut done, mut took, mut trials) = (0.0, 0.0, 0);
        let (mut is_spread, mut tick, mut cold_ticks) = (false, 0, 0);
        while done < self.work {
            let [cold, warm] = self.nearest(is_spread, done).halves();
            let cold = cold.get(tick).filter(|_| tick < cold_ticks);
            let (_, reading) = cold.unwrap_or(&warm[tick % warm.len()]);
            done += reading.all.useful * reading.seconds;
            took += reading.seconds;
            tick += 1;
            assert!(took < 1000.0, "the job is getting nowhere");
            if choose(reading, done).is_some_and(|spread| spread != is_spread) {
                // Pages take no longer to come back than they took to leave.
                cold_ticks = if is_spread { tick } else { usize::MAX };
                (is_spread, tick) = (!is_spread, 0);
                trials += u32::from(is_spread);
            }
        }
        (took, trials)
    }
}

fn parse(line: &str) -> (bool, Reading) {
    let mut words = line.split(' ');
    let numbers: Vec<f64> = words.by_ref().take(11).map(|it| it.parse().unwrap()).collect();
    let [nodes, seconds, useful, wasted, cold_waits, repeat_waits, running] =
        numbers[..7].try_into().unwrap();
    let [awake, stalled, busy, movable] = [7, 8, 9, 10].map(|at| numbers[at] as u32);
    let spots = words.map(|it| Spot(u32::from_str_radix(it, 16).unwrap())).collect();
    let times = Sample { useful, wasted, cold_waits, repeat_waits, ..Sample::default() };
    let all = Sample { awake, stalled, busy, movable, spots, ..times };
    (nodes > 1.0, Reading { seconds, running, all, ..Reading::default() })
}

/// The controller may take so many times as long as the better of a job that stays gathered and one
/// that foresees which layout is faster, and may spread the job so often.
#[track_caller]
fn check(name: &str, most: f64, most_trials: u32) {
    let recording = Recording::read(name);
    let pace = |is_spread, done| recording.nearest(is_spread, done).warm_mean(|all| all.useful);
    let (gathered, _) = recording.replay(|_, _| None);
    let (foreseen, _) = recording.replay(|_, done| Some(pace(true, done) > pace(false, done)));
    let mut controller = Controller::new(vec![NODE; 4]);
    let (took, trials) = recording.replay(|now, _| controller.on_tick(now).map(|it| it.width > 1));
    println!(
        "{name}: {took:.1} s, {trials} trials; gathered {gathered:.1}, foreseen {foreseen:.1}"
    );
    assert!(took <= most * gathered.min(foreseen) && trials <= most_trials);
}

#[test]
fn programs_that_gain_get_most_of_it() {
    check("racon", 1.05, 1);
    check("minimap2", 1.1, 1);
    check("hifiasm", 1.2, 6);
    // Its rounds are so short that the replay pairs some with the indexing beside them.
    check("hifiasm-whole", 1.55, 6);
}

/// The recordings are shorter than the half minute in which we aim to lose at most 15%.
#[test]
fn programs_that_gain_nothing_lose_little() {
    for name in ["flye", "bowtie2", "bwa", "skesa"] {
        check(name, 1.15, 4);
    }
    check("megahit", 1.2, 4);
}
