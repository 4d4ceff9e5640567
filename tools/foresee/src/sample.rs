//! One thread's next accesses, run exactly. Each stall gets one run ahead, and all the lines that it finds.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustc_hash::FxHashSet;
use tessellate_interpreter::{Code, Exact, Stop};
use tessellate_runahead::{Interpreter, LINE_SIZE, Peek, Touch};
use tessellate_types::{Addr, Registers, VectorState};

use crate::image::{Image, lines};

const MOST_LINES: usize = 12_000;
/// The exact ones and those that are run ahead, together.
const MOST_INSTRUCTIONS: u64 = 60_000_000;
const BATCH: u32 = 250;
/// A run ends after this many instructions that reach no line.
const FRUITLESS: u32 = 20_000;
/// At one stall in this many, the start of the run is repeated once its lines are here, to learn from its branches.
const LEARNS_EVERY: u64 = 4;
const LINES_TO_LEARN_FROM: usize = 16;

#[derive(Default)]
pub struct Tally {
    pub stalls: u64,
    accesses: u64,
    lent: u64,
    used: u64,
    /// These two are of running ahead.
    instructions: u64,
    time: Duration,
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.stalls += other.stalls;
        self.accesses += other.accesses;
        self.lent += other.lent;
        self.used += other.used;
        self.instructions += other.instructions;
        self.time += other.time;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ratio = |a: u64, b: u64| a as f64 / b.max(1) as f64;
        write!(
            f,
            "{:.1} accesses a stall, in {} stalls; {:.0}% of lines used; {:.0} instructions an access, at {:.1} ns",
            ratio(self.accesses, self.stalls),
            self.stalls,
            100. * ratio(self.used, self.lent),
            ratio(self.instructions, self.accesses),
            ratio(self.time.as_nanos() as u64, self.instructions),
        )
    }
}

struct View<'a> {
    image: &'a mut Image,
    /// The tables' lines that the run has reached, and the thread has not.
    reached: FxHashSet<u64>,
}

impl Peek for View<'_> {
    fn touch(&mut self, Touch { span, .. }: Touch) -> bool {
        let (image, before) = (&self.image, self.reached.len());
        let lines = lines(span.start, span.len());
        self.reached
            .extend(lines.filter(|line| image.is_in_table(*line) && !image.used.contains(line)));
        self.reached.len() > before
    }

    fn read(&mut self, line: Addr, into: &mut [u8; LINE_SIZE]) -> bool {
        !self.image.is_absent(line.0 / LINE_SIZE as u64)
            && self
                .image
                .rest_of_page(line)
                .map(|rest| into.copy_from_slice(&rest[..LINE_SIZE]))
                .is_some()
    }
}

pub fn sample(
    mut image: Image,
    registers: &Registers,
    mut vectors: VectorState,
    interpreter: &mut Interpreter,
    window: usize,
) -> Result<Tally> {
    let (mut code, mut thread) = (Code::new()?, Exact::new(registers, &vectors));
    let (mut tally, mut steps) = (Tally::default(), 0);
    while image.used.len() < MOST_LINES && steps + tally.instructions < MOST_INSTRUCTIONS {
        steps += 1;
        let needed = match thread.step(&mut code, &mut image) {
            Ok(()) => continue,
            Err(Stop::Refused { addr, len, .. }) => lines(addr, len as u64),
            Err(_) => break,
        };
        if !needed.clone().any(|line| image.is_absent(line)) {
            break;
        }
        thread.cpu().save_vectors(&mut vectors);
        let (registers, learns) = (thread.cpu().registers(), tally.stalls % LEARNS_EVERY == 0);
        let mut run_ahead = |image: &mut Image, window: usize| {
            let (view, began) = (View { image, reached: FxHashSet::default() }, Instant::now());
            let (mut run, mut fruitless) = (interpreter.start(&registers, view), 0);
            run.set_vectors(&vectors);
            let mut goes_on = true;
            while goes_on && fruitless < FRUITLESS && run.peek().reached.len() < window {
                let before = run.peek().reached.len();
                goes_on = run.advance(BATCH);
                fruitless = if run.peek().reached.len() > before { 0 } else { fruitless + BATCH };
                tally.instructions += u64::from(BATCH);
            }
            tally.time += began.elapsed();
            std::mem::take(&mut run.peek().reached)
        };
        let found = run_ahead(&mut image, window);
        image.lent.extend(found.into_iter().chain(needed));
        if learns {
            run_ahead(&mut image, LINES_TO_LEARN_FROM);
        }
        tally.stalls += 1;
    }
    let (lent, used) = (image.lent.len() as u64, image.used.len() as u64);
    Ok(Tally { accesses: image.scattered, lent, used, ..tally })
}
