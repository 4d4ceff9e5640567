//! Arrays whose elements are dealt to threads in turn.
//!
//! A parallel loop often gives thread *t* of *n* the tasks *t*, *t* + *n*, and so on, and each task
//! leaves its results in arrays. Every word is used by one thread, once, so no page has a history
//! that could speak for splitting it, and a split alone would save no miss. But the instruction's
//! misses are a fixed step apart, so its parts can be fetched many tasks ahead.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Addr, JobTime, PAGE_SIZE, PART_SIZE, Span};

use super::parts::REACH;

/// A task seldom has more instructions that miss.
const STREAMS: usize = 200;
/// The window starts with this many elements, and grows by this factor.
const GROWTH: u64 = 4;
/// A window ends after this many pages, each of which may need splitting.
const MOST_PAGES: u64 = 16;
/// Or with what the thread will reach in this time, before the split's term ends.
const HORIZON: Duration = Duration::from_millis(500);
/// A job that is spread has about this many threads at the least, and each has an element in a step.
const FEW_THREADS: u64 = 16;
/// Threads that are more tasks apart than this are probably in different arrays.
const MOST_DRIFT: u64 = 256;
/// Of about this many faults, so many may break a stride.
const AVERAGED: f32 = 32.0;
const MOST_BROKEN: f32 = 0.15;
/// A quicker loop gets through a whole page during one residence.
const SHORTEST_TASK: Duration = Duration::from_micros(50);

/// One thread's latest fault at each instruction.
#[derive(Default)]
pub struct Strides(FxHashMap<Addr, Stream>);

#[derive(Clone, Copy)]
struct Stream {
    last: Addr,
    at: JobTime,
    step: u64,
    /// How many elements to stay ahead by. It is zero until the step has been confirmed.
    window: u64,
    /// How many after `last` have been asked for.
    fetched: u64,
    has_company: bool,
    /// What its last fault was told, which one retry is told again: a marker, and then the part.
    verdict: Option<Stride>,
}

/// Elements that an instruction is expected to touch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    first: Addr,
    step: u64,
    count: u64,
    /// Whether each is a task of its own, with other threads' elements between them.
    pub is_interleaved: bool,
    /// Whether the last fault was in the same page. If that is whole, it has been away since.
    pub is_in_same_page: bool,
}

/// What a node's threads have shown together about each instruction.
#[derive(Default)]
pub struct Walkers {
    walks: FxHashMap<Addr, Walk>,
    pub readers: super::sweep::Readers,
}

#[derive(Default)]
struct Walk {
    /// Of the thread that was last seen.
    last: Addr,
    step: u64,
    /// The share of recent faults that have broken a stride.
    broken: f32,
}

/// What one fault did to a thread's stream.
pub struct Step {
    instruction: Addr,
    addr: Addr,
    /// `None` if it broke the stride.
    step: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Company {
    /// Another thread is going through the same array. One thread's own blocks are a fixed step apart
    /// too, and so are the records that a parent visits in turn.
    is_near: bool,
    /// Threads that take tasks from each other's queues stride for a while, but a task that was not
    /// foreseen costs more misses in parts than in whole pages.
    is_steady: bool,
}

impl Walkers {
    pub fn on_step(&mut self, Step { instruction, addr, step }: Step) -> Company {
        if self.walks.len() > STREAMS * STREAMS {
            self.walks.clear();
        }
        let walk = self.walks.entry(instruction).or_default();
        walk.broken += (f32::from(step.is_none()) - walk.broken) / AVERAGED;
        let apart = walk.last.0.abs_diff(addr.0);
        let is_near = step == Some(walk.step)
            && !apart.is_multiple_of(walk.step)
            && apart / walk.step < MOST_DRIFT;
        (walk.last, walk.step) = step.map_or((walk.last, walk.step), |step| (addr, step));
        Company { is_near, is_steady: walk.broken < MOST_BROKEN }
    }
}

impl Strides {
    /// `is_here` if the element had been fetched, and this is only its first use. `on_step` is
    /// [`Walkers::on_step`].
    pub fn on_fault(
        &mut self,
        instruction: Addr,
        addr: Addr,
        is_here: bool,
        now: JobTime,
        on_step: impl FnOnce(Step) -> Company,
    ) -> Option<Stride> {
        if self.0.len() > STREAMS {
            self.0.retain(|_, stream| stream.window > 0 && now.since(stream.at) < HORIZON);
        }
        let first = Stream {
            last: addr,
            at: now,
            step: 0,
            window: 0,
            fetched: 0,
            has_company: false,
            verdict: None,
        };
        let stream = self.0.entry(instruction).or_insert(first);
        if addr != stream.last {
            let (before, step) = (*stream, addr.0.saturating_sub(stream.last.0));
            *stream = before.advance(addr, is_here, now).unwrap_or(Stream { step, ..first });
            if before.step > 0 {
                let step = (stream.window > 0).then_some(stream.step);
                let company = on_step(Step { instruction, addr, step });
                stream.has_company |= company.is_near;
                if let Some(stride) = &mut stream.verdict {
                    stride.is_interleaved &= stream.has_company && company.is_steady;
                }
            }
            return stream.verdict;
        }
        stream.verdict.take()
    }
}

impl Stream {
    /// Not every access faults, so those that are a few steps apart confirm the step too.
    fn advance(self, addr: Addr, is_here: bool, now: JobTime) -> Option<Stream> {
        let gap = addr.0.checked_sub(self.last.0).filter(|_| self.step > 0)?;
        let step = gap.min(self.step);
        let steps = gap / step;
        let is_near = steps <= 2 * self.window + GROWTH && self.step / step <= GROWTH;
        if !is_near || !gap.max(self.step).is_multiple_of(step) {
            return None;
        }
        let (task, left) = (now.since(self.at) / steps as u32, self.fetched.checked_sub(steps));
        let mut next = Stream { last: addr, at: now, step, verdict: None, ..self };
        let (wish, fetched) = match left {
            Some(left) if is_here && left > self.window / 2 => {
                return Some(Stream { fetched: left, ..next });
            }
            Some(left) if is_here => (self.window * 2, left),
            // It was taken away again, or never came.
            Some(_) => (self.window / 2, 0),
            None => (self.window * GROWTH, 0),
        };
        let in_time = HORIZON.div_duration_f64(task) as u64;
        next.window = wish.min(in_time).min(MOST_PAGES * PAGE_SIZE.div_ceil(step)).max(GROWTH);
        next.fetched = next.window.max(fetched);
        next.verdict = Some(Stride {
            first: addr + (fetched + 1) * step,
            step,
            count: next.fetched - fetched,
            is_interleaved: task >= SHORTEST_TASK && step > 2 * PART_SIZE,
            is_in_same_page: addr.page() == self.last.page(),
        });
        Some(next)
    }
}

impl Stride {
    /// For testing: one that needs no evidence, and is worth splitting pages for.
    pub fn after(last: Addr, step: u64, count: u64) -> Stride {
        Stride { first: last + step, step, count, is_interleaved: true, is_in_same_page: true }
    }

    /// How many parts on either side of an element probably belong to the same task, or to the
    /// node's other threads.
    pub fn reach(self) -> u32 {
        (self.step / FEW_THREADS / PART_SIZE).min(REACH.into()) as u32
    }

    /// In ascending order. Each has `len` bytes.
    pub fn elements(self, len: u64) -> impl Iterator<Item = Span> {
        (0..self.count).map(move |nth| Span::at(self.first + nth * self.step, len))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TASK: Duration = Duration::from_millis(5);

    /// Runs tasks whose elements are at these offsets. Returns the misses, and all that was fetched.
    fn walk(offsets: impl IntoIterator<Item = u64>, task: Duration) -> (usize, Vec<Stride>) {
        let (mut strides, mut here) = (Strides::default(), BTreeSet::new());
        let (mut misses, mut fetched) = (0, Vec::new());
        for (nth, addr) in (0..).zip(offsets.into_iter().map(|it| Addr(0x1000_0000 + it))) {
            let (is_here, now) = (here.contains(&addr), JobTime(0) + task * nth);
            misses += usize::from(!is_here);
            fetched.extend(strides.on_fault(Addr(0x40_1000), addr, is_here, now, |_| Company {
                is_near: true,
                is_steady: true,
            }));
            here.extend(
                fetched.last().into_iter().flat_map(|it| it.elements(1)).map(|it| it.start),
            );
        }
        (misses, fetched)
    }

    #[test]
    fn a_steady_stride_misses_three_times_and_stays_within_the_horizon() {
        let (misses, fetched) = walk((0..1000).map(|nth| nth * 128), TASK);
        let elements: u64 = fetched.iter().map(|stride| stride.count).sum();
        assert_eq!(misses, 3);
        assert!(fetched.len() < 30 && elements <= 1000 + 100, "{fetched:?}");
    }

    #[test]
    fn tasks_from_a_shared_counter_make_no_stride() {
        assert_eq!(walk([0, 248, 520, 760, 1056, 1272], TASK), (6, vec![]));
    }

    #[test]
    fn company_is_another_thread_in_the_same_array_and_lasts_while_strides_do() {
        let mut walkers = Walkers::default();
        let mut on_step = |addr, step| {
            walkers.on_step(Step { instruction: Addr(0x40_1000), addr: Addr(addr), step })
        };
        let near = [0, 128, 136, 1 << 30].map(|addr| on_step(addr, Some(128)).is_near);
        assert_eq!(near, [false, false, true, false]);
        assert!(on_step(0, None).is_steady);
        assert!((0..16).any(|nth| !on_step(0, (nth % 2 == 0).then_some(128)).is_steady));
    }

    #[test]
    fn only_a_slow_loop_is_taken_for_tasks() {
        let is_interleaved = |task| walk([0, 128, 256], task).1[0].is_interleaved;
        assert!(is_interleaved(TASK) && !is_interleaved(Duration::from_micros(1)));
    }
}
