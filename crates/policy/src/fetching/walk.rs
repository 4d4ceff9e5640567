//! Loops that follow each pointer of a table in turn.
//!
//! Their faults jump about, so no history of addresses predicts the next. But one of the thread's
//! registers creeps along the table, and each fault lands about the same distance beyond the pointer
//! that it has reached. Two such faults give the loop away, and the table then says what comes next.

use tessellate_types::{Addr, PAGE_SIZE, Registers, Span, WINDOW};

/// Instructions that are watched at once.
const TRAILS: usize = 4;
const WORD: u64 = 8;
/// The pointer is looked for among this many words around the place that a register points to.
const NEARBY_WORDS: usize = 8;
const LONGEST_STRIDE: u64 = 1024;
/// How far beyond its pointer a fault may land, and by how much that may vary.
const FURTHEST: u64 = 1 << 30;
const WIDEST: u64 = 16 * PAGE_SIZE;
/// Entries to look ahead. Each fault that fits doubles them.
const FIRST_WINDOW: u64 = 8;
const MOST_BYTES_AHEAD: u64 = 256 * PAGE_SIZE;

/// One thread's walks. Most recent first.
#[derive(Clone, Debug, Default)]
pub struct Walks([Trail; TRAILS]);

/// An instruction's last fault.
#[derive(Clone, Copy, Debug, Default)]
struct Trail {
    instruction: u64,
    addr: Addr,
    registers: [u64; 16],
    walk: Option<Walk>,
}

#[derive(Clone, Copy, Debug)]
struct Walk {
    cursor: Cursor,
    stride: u64,
    /// The least and greatest distance from a pointer to its fault.
    reach: (u64, u64),
    window: u64,
}

/// Where the current pointer is kept, in terms of registers.
#[derive(Clone, Copy, Debug)]
struct Cursor {
    base: usize,
    /// Counts words.
    index: Option<usize>,
    offset: i64,
}

/// The guest's memory, as far as it can be read without waiting.
pub trait Peek: Fn(Addr, &mut [u8]) -> bool {}
impl<F: Fn(Addr, &mut [u8]) -> bool> Peek for F {}

impl Walks {
    /// If the fault is a step of a walk, returns what the next steps will touch.
    pub fn on_fault(
        &mut self,
        registers: &Registers,
        addr: Addr,
        peek: impl Peek,
    ) -> Option<Vec<Span>> {
        let known = self.0.iter().position(|trail| trail.instruction == registers.rip);
        let mut now =
            Trail { instruction: registers.rip, addr, registers: registers.general(), walk: None };
        if let Some(before) = known.map(|index| self.0[index]) {
            let continued = before.walk.and_then(|walk| walk.step(&before, &now, &peek));
            now.walk = continued.or_else(|| Walk::find(&before, &now, &peek));
        }
        self.0[..=known.unwrap_or(TRAILS - 1)].rotate_right(1);
        self.0[0] = now;
        now.walk.map(|walk| walk.ahead(&now, &peek))
    }
}

impl Walk {
    /// Of the pointers that explain both faults, takes the nearest.
    fn find(before: &Trail, now: &Trail, peek: &impl Peek) -> Option<Walk> {
        let walks = Cursor::candidates(before, now).filter_map(|cursor| {
            let (from, to) = (cursor.at(before), cursor.at(now));
            let words = words::<NEARBY_WORDS>(from, peek)?.into_iter();
            let pairs = words.zip(self::words::<NEARBY_WORDS>(to, peek)?).zip(0..);
            Some(pairs.filter_map(move |((old, new), word)| {
                let (a, b) = (distance(old, before.addr)?, distance(new, now.addr)?);
                let cursor = Cursor { offset: cursor.offset + word * WORD as i64, ..cursor };
                let (stride, reach) = (to - from, (a.min(b), a.max(b)));
                // The pointers must account for most of the jump.
                let fits = a.abs_diff(b) < WIDEST.min(old.abs_diff(new) / 4);
                fits.then_some(Walk { cursor, stride, reach, window: FIRST_WINDOW })
            }))
        });
        walks.flatten().min_by_key(|walk| walk.reach)
    }

    /// `None` if the fault does not fit.
    fn step(self, before: &Trail, now: &Trail, peek: &impl Peek) -> Option<Walk> {
        let at = self.cursor.at(now);
        let advance = at.0.checked_sub(self.cursor.at(before).0).filter(|by| by % WORD == 0)?;
        let distance = distance(words::<1>(at, peek)?[0], now.addr)?;
        let reach = (self.reach.0.min(distance), self.reach.1.max(distance));
        // Entries whose pages were here leave no fault, so the first stride may have been several.
        let stride = gcd(self.stride, advance);
        let window = (self.window * 2).min(MOST_BYTES_AHEAD / PAGE_SIZE);
        (reach.1 - reach.0 < WIDEST).then_some(Walk { stride, reach, window, ..self })
    }

    /// The table is taken to end at the first word that is neither null nor a pointer.
    fn ahead(self, now: &Trail, peek: &impl Peek) -> Vec<Span> {
        let (at, spread) = (self.cursor.at(now), self.reach.1 - self.reach.0);
        let (start, len) = (self.reach.0.saturating_sub(spread / 4), spread * 3 / 2 + 1);
        let entries = 1..=self.window.min(MOST_BYTES_AHEAD / len);
        entries
            .map_while(|entry| words::<1>(at + entry * self.stride, peek))
            .filter(|&[pointer]| pointer != 0)
            .map_while(|[pointer]| {
                is_pointer(pointer).then(|| Span::at(Addr(pointer) + start, len))
            })
            .map(|span| span.page_aligned().intersect(WINDOW))
            .collect()
    }
}

impl Cursor {
    /// Pointers that have advanced a little; and those that stood still, with counts that rose.
    fn candidates(before: &Trail, now: &Trail) -> impl Iterator<Item = Cursor> {
        let (old, new) = (&before.registers, &now.registers);
        let all = || 0..new.len();
        let counts = move || {
            let has_risen = move |&r: &usize| new[r] > old[r] && new[r] - old[r] <= WORD;
            all().filter(move |&r| !is_pointer(new[r]) && new[r] < FURTHEST).filter(has_risen)
        };
        let offset = -((NEARBY_WORDS / 2) as i64) * WORD as i64;
        all().filter(move |&r| is_pointer(old[r]) && is_pointer(new[r])).flat_map(move |base| {
            let advance = new[base].wrapping_sub(old[base]);
            let creeps = (WORD..=LONGEST_STRIDE).contains(&advance) && advance % WORD == 0;
            let indexed = counts().filter(move |_| advance == 0).map(Some);
            let indices = creeps.then_some(None).into_iter().chain(indexed);
            indices.map(move |index| Cursor { base, index, offset })
        })
    }

    fn at(self, trail: &Trail) -> Addr {
        let index = self.index.map_or(0, |index| trail.registers[index].wrapping_mul(WORD));
        Addr(trail.registers[self.base].wrapping_add(index).wrapping_add_signed(self.offset))
    }
}

fn is_pointer(word: u64) -> bool {
    (WINDOW.start.0..WINDOW.end.0).contains(&word)
}

fn distance(pointer: u64, fault: Addr) -> Option<u64> {
    fault.0.checked_sub(pointer).filter(|&distance| is_pointer(pointer) && distance < FURTHEST)
}

fn words<const N: usize>(at: Addr, peek: &impl Peek) -> Option<[u64; N]> {
    let mut bytes = [[0; WORD as usize]; N];
    (is_pointer(at.0) && peek(at, bytes.as_flattened_mut())).then(|| bytes.map(u64::from_ne_bytes))
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TABLE: u64 = 1 << 32;
    const ENTRIES: u64 = 500;

    fn block(entry: u64) -> u64 {
        (2 << 32) + entry * 211 % ENTRIES * (3 << 20) + entry * 48
    }

    /// Reads 3 KB from deep inside each block. Returns the faults, and the pages fetched.
    fn walk(stride: u64, registers: impl Fn(u64) -> Registers) -> (usize, usize) {
        let word = |at: u64| match at.checked_sub(TABLE) {
            Some(at) if at < ENTRIES * stride && at % stride == 0 => block(at / stride),
            _ => 7,
        };
        let peek = |at: Addr, into: &mut [u8]| {
            for (bytes, at) in into.chunks_mut(8).zip((at.0..).step_by(8)) {
                bytes.copy_from_slice(&word(at).to_ne_bytes());
            }
            true
        };
        let (mut walks, mut held, mut faults) = (Walks::default(), BTreeSet::new(), 0);
        for entry in 0..ENTRIES {
            let start = block(entry) + 700_000 + entry * entry * 31 % 2000;
            for addr in (start..start + 3000).step_by(16).map(Addr) {
                if held.insert(addr.page().0) {
                    faults += 1;
                    let registers = Registers { rip: 1, ..registers(entry) };
                    for span in walks.on_fault(&registers, addr, peek).unwrap_or_default() {
                        held.extend(span.start.page().0..span.end.page().0);
                    }
                }
            }
        }
        (faults, held.len())
    }

    #[test]
    fn a_walk_takes_few_faults_and_fetches_little_in_vain() {
        let (plain, needed) = walk(16, |_| Registers::default());
        assert_eq!(plain, needed);
        let by_pointer = walk(16, |n| Registers { r15: TABLE + 16 * n + 16, ..Default::default() });
        let by_index = walk(8, |n| Registers { rbx: TABLE, rcx: n, ..Default::default() });
        for (faults, fetched) in [by_pointer, by_index] {
            assert!(
                faults < plain / 30 && fetched < needed * 2,
                "{faults} faults, {fetched} pages"
            );
        }
    }

    #[test]
    fn a_register_that_creeps_along_something_else_is_no_walk() {
        let (faults, fetched) =
            walk(16, |n| Registers { rsi: 2 * TABLE + n * 8, ..Default::default() });
        assert_eq!(faults, fetched);
    }
}
