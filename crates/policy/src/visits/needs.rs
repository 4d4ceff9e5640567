//! Which of its own bytes a thread needs in a section, so that they come before it takes the lock.
//!
//! Threads that come from one place in the code keep their pointers in the same registers and
//! slots. So one thread's misses say what all the others will need, even on their first stay, and
//! even if each buffer is a new one.

use rustc_hash::FxHashMap;
use tessellate_types::{Access, Addr, Registers, Span, Tid, USER_SPACE};

const STACK_POINTER: usize = 4;
const THREAD_POINTER: usize = 16;
/// The index of the need for those.
const VARIABLES: usize = 1;
/// The size and alignment of what our allocator gives each thread.
const HEAP: u64 = 256 << 20;
/// Pointers are looked for in so many bytes of each need.
const RECORD: u64 = 1024;
/// A pointer this close to a miss explains it better than a need that would have to grow.
const CLOSE: u64 = 256;
const FAR: u64 = 32 << 10;
const LONGEST: u64 = 16 << 20;
const MOST_NEEDS: usize = 96;
const MOST_UNEXPLAINED: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pointer {
    Register(usize),
    /// A word of an earlier need.
    Field(usize, usize),
    /// So far into the heap that this word of its variables points into. All threads begin theirs alike.
    Heap(usize, u64),
}

struct Need {
    pointer: Pointer,
    access: Access,
    /// How far below and above where it points.
    reach: [u64; 2],
    /// The last thread, and where it pointed for that.
    last: (Tid, Addr),
    is_own: bool,
}

/// For one place in the code. They only ever grow.
pub struct Needs {
    list: Vec<Need>,
    /// Each thread's misses that no pointer led to.
    unexplained: FxHashMap<Tid, Vec<(Span, Access)>>,
    /// How often the list has grown.
    pub lessons: u64,
}

/// One thread's pointers, as they were when it came.
pub struct Pointers {
    thread: Tid,
    registers: Vec<u64>,
    /// For each need that has been sent for: where it points, and the words there once they have come.
    targets: FxHashMap<usize, (Addr, Option<Vec<u64>>)>,
}

impl Pointers {
    pub fn new(thread: Tid, registers: &Registers) -> Pointers {
        let registers =
            [&registers.general()[..], &[registers.fs_base.wrapping_sub(RECORD / 2)]].concat();
        Pointers { thread, registers, targets: FxHashMap::default() }
    }

    /// All will be sent for again.
    pub fn forget_targets(&mut self) {
        self.targets.clear();
    }

    fn value(&self, pointer: Pointer) -> Option<Addr> {
        let value = match pointer {
            Pointer::Register(number) => self.registers.get(number),
            Pointer::Field(need, word) => self.targets.get(&need)?.1.as_ref()?.get(word),
            Pointer::Heap(word, offset) => {
                return Some(Addr(
                    self.value(Pointer::Field(VARIABLES, word))?.0 / HEAP * HEAP + offset,
                ));
            }
        };
        Some(Addr(*value?)).filter(|&it| USER_SPACE.contains(it))
    }

    fn in_own_heap(&self, addr: Addr) -> Option<(Pointer, Addr, u64)> {
        let (variables, words) = self.targets.get(&VARIABLES)?;
        let word = words.as_ref()?.iter().position(|it| it / HEAP == addr.0 / HEAP)?;
        (variables.0 / HEAP != addr.0 / HEAP).then_some((
            Pointer::Heap(word, addr.0 % HEAP),
            addr,
            0,
        ))
    }

    /// With where it points, and how far below `addr` that is.
    fn nearest(&self, addr: Addr) -> Option<(Pointer, Addr, u64)> {
        let fields = self.targets.iter().flat_map(|(&need, (_, words))| {
            (0..words.as_ref().map_or(0, Vec::len)).map(move |word| Pointer::Field(need, word))
        });
        let all = (0..self.registers.len()).map(Pointer::Register).chain(fields);
        let below = all.filter_map(|it| Some((it, self.value(it).filter(|&it| it <= addr)?)));
        below.map(|(it, value)| (it, value, addr - value)).min_by_key(|it| it.2)
    }
}

impl Need {
    fn new(pointer: Pointer, access: Access, reach: [u64; 2]) -> Need {
        Need { pointer, access, reach, last: (Tid(0), Addr::NULL), is_own: false }
    }

    fn span(&self, target: Addr) -> Span {
        Span { start: Addr(target.0.saturating_sub(self.reach[0])), end: target + self.reach[1] }
    }
}

/// How far `addr` lies outside `span`, if it may be more of the same.
fn gap(span: Span, addr: Addr) -> Option<u64> {
    let gap = span
        .start
        .0
        .saturating_sub(addr.0)
        .max(addr.0.saturating_add(1).saturating_sub(span.end.0));
    (gap < FAR + span.len() && span.len() < LONGEST).then_some(gap)
}

/// A miss fetches more than its page, so the last miss falls short of the end.
fn with_margin(len: u64) -> u64 {
    len + len / 4 + 32
}

impl Default for Needs {
    fn default() -> Needs {
        let list = [(STACK_POINTER, RECORD), (THREAD_POINTER, 0)].map(|(number, below)| {
            Need::new(Pointer::Register(number), Access::Write, [below, RECORD])
        });
        Needs { list: list.into(), unexplained: FxHashMap::default(), lessons: 0 }
    }
}

impl Needs {
    /// Those whose pointers are now known, and that have not been sent for.
    pub fn next_wave(&mut self, pointers: &mut Pointers) -> Vec<(Span, Access)> {
        let unexplained = self.unexplained.get(&pointers.thread);
        let mut wave =
            unexplained.filter(|_| pointers.targets.is_empty()).cloned().unwrap_or_default();
        for (index, need) in self.list.iter_mut().enumerate() {
            if !pointers.targets.contains_key(&index)
                && let Some(target) = pointers.value(need.pointer)
            {
                pointers.targets.insert(index, (target, None));
                let (thread, before) = std::mem::replace(&mut need.last, (pointers.thread, target));
                if thread != pointers.thread {
                    need.is_own =
                        !before.is_null() && !need.span(before).overlaps(need.span(target));
                }
                wave.push((need.span(target), need.access));
            }
        }
        wave
    }

    /// Finds the pointers in what has come. `load` gives as many of a span's words as are here.
    pub fn look_into(&self, pointers: &mut Pointers, load: impl Fn(Span) -> Vec<u64>) {
        for (&index, (target, words)) in &mut pointers.targets {
            words.get_or_insert_with(|| {
                load(Span::at(*target, self.list[index].reach[1].min(RECORD)))
            });
        }
    }

    /// What it may have stored to, and no other thread will want here.
    pub fn to_take_home(&self, pointers: &Pointers) -> Vec<Span> {
        let needs = pointers.targets.iter().map(|(&index, it)| (&self.list[index], it.0));
        let own = needs.filter(|(need, _)| need.is_own && need.access == Access::Write);
        own.map(|(need, target)| need.span(target)).collect()
    }

    pub fn on_miss(&mut self, pointers: &mut Pointers, addr: Addr, access: Access) {
        let alike = pointers.targets.iter().filter_map(|(&index, &(target, _))| {
            let need = &self.list[index];
            let is_private =
                matches!(need.pointer, Pointer::Register(STACK_POINTER | THREAD_POINTER));
            let gap =
                gap(need.span(target), addr).filter(|_| is_private || need.access == access)?;
            Some((gap, index, target))
        });
        let known = alike.min();
        let own = pointers.in_own_heap(addr).filter(|_| known.is_none());
        let farthest =
            known.map_or(if own.is_some() { CLOSE } else { FAR }, |(gap, ..)| gap.min(CLOSE));
        let new = pointers.nearest(addr).filter(|it| it.2 < farthest);
        let new = new.or(own);
        let new = new.filter(|_| self.list.len() < MOST_NEEDS);
        let (index, target) = match (new, known) {
            (Some((pointer, target, _)), _) => (self.add(pointer, access), target),
            (None, Some((_, index, target))) => (index, target),
            (None, None) => return self.on_unexplained(pointers.thread, addr, access),
        };
        pointers.targets.entry(index).or_insert((target, None));
        let reach = &mut self.list[index].reach[usize::from(addr >= target)];
        if addr.0.abs_diff(target.0) >= *reach {
            *reach = with_margin(addr.0.abs_diff(target.0));
            self.lessons += 1;
        }
    }

    fn add(&mut self, pointer: Pointer, access: Access) -> usize {
        let known = self.list.iter().position(|it| (it.pointer, it.access) == (pointer, access));
        self.list.extend(known.is_none().then(|| Need::new(pointer, access, [0, 0])));
        known.unwrap_or(self.list.len() - 1)
    }

    fn on_unexplained(&mut self, thread: Tid, addr: Addr, access: Access) {
        let spans = self.unexplained.entry(thread).or_default();
        let goes_on = |it: &mut (Span, Access)| {
            it.1 == access && it.0.start <= addr && gap(it.0, addr).is_some()
        };
        let Span { start, end } =
            spans.extract_if(.., goes_on).next().map_or(Span::at(addr, 0), |it| it.0);
        spans.truncate(MOST_UNEXPLAINED - 1);
        spans.insert(0, (Span { start, end: end.max(start + with_margin(addr - start)) }, access));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its stack points to a record, and that to a buffer. Returns all that is sent for.
    fn arrive(needs: &mut Needs, thread: u64) -> (Pointers, [Addr; 2], Vec<(Span, Access)>) {
        let [rsp, record, buffer] = [1, 2, 3].map(|it| it << 32 | thread << 24);
        let registers = Registers { rsp, fs_base: rsp + 0x80_0000, ..Registers::default() };
        let (mut pointers, mut all) = (Pointers::new(Tid(thread as i32), &registers), Vec::new());
        for _ in 0..3 {
            all.extend(needs.next_wave(&mut pointers));
            needs.look_into(&mut pointers, load);
        }
        (pointers, [record, buffer].map(Addr), all)
    }

    fn load(span: Span) -> Vec<u64> {
        vec![0, span.start.0 + (1 << 32)]
    }

    #[test]
    fn one_threads_misses_bring_anothers_buffer() {
        let mut needs = Needs::default();
        let (mut pointers, [record, buffer], _) = arrive(&mut needs, 1);
        for addr in [record + 8, buffer, buffer + 0x4000, buffer + 0x9000] {
            needs.on_miss(&mut pointers, addr, Access::Read);
            needs.look_into(&mut pointers, load);
        }
        let (_, [_, buffer], sent_for) = arrive(&mut needs, 2);
        assert_eq!(sent_for.len(), 4);
        assert!(sent_for[3].0.covers(Span::at(buffer, 0xa000)) && sent_for[3].1 == Access::Read);
    }
}
