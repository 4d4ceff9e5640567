//! A node's translated code, which only grows. Threads run it while it does.
//!
//! The unit of translation is a *run*: all that follows an address, up to the first unconditional
//! jump or return. A later run that holds the same instruction takes over all the links to it. That
//! keeps loops in one piece, and is how an instruction gets its check. The old copy stays correct: if
//! it touches a split page it faults, and its thread then goes on in the new one.

use iced_x86::{DecoderError, InstructionInfoFactory};
use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_types::Addr;

use crate::assembler::{Assembler, JUMP, Link, distance};
use crate::form::decoder;
use crate::instruction::{Translation, go_native};
use crate::layout::slot;
use crate::{CODE_LEN, Layout, Point, branch};

/// In bytes of guest code. A run is translated again for each instruction in it that gets a check.
const LONGEST_RUN: usize = 1024;

/// The cache's memory. Offsets are from [`Layout::code`].
pub trait CodeMemory {
    /// Nothing leads to these bytes yet.
    fn write(&mut self, offset: u32, bytes: &[u8]);
    /// Changes bytes of one aligned word, all at once.
    fn patch(&mut self, offset: u32, bytes: [u8; 4]);
    /// Replaces a word of [`Layout::table`].
    fn set_bucket(&mut self, bucket: u16, address: u64);
}

pub trait GuestCode {
    /// Copies as many bytes as it can, and says how many. They must be executable, and the cache
    /// must be dropped before they change.
    fn fetch(&self, from: Addr, into: &mut [u8]) -> usize;
    /// Whether the address is the guest's, and not the runtime's.
    fn contains(&self, addr: Addr) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Untranslated {
    /// The instruction could not be fetched.
    NoCode,
    CacheIsFull,
}

/// What a thread wants to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entrance {
    /// The code from this instruction on.
    Plain(u64),
    /// The same, but the instruction has touched a split page.
    Checked(u64),
    /// The same, but the instruction borrows lines.
    Lent(u64),
    /// The same, but it is the target of an indirect branch.
    Indirect(u64),
    /// Only this instruction, with its operand in [`Slots::bounce`](crate::Slots).
    Bounce(u64),
    /// Only this instruction, checked, and then native code. After a branch it stays in the cache.
    Once(u64),
}

#[derive(Clone, Copy)]
struct Entry {
    offset: u32,
    /// Where its run starts in the guest.
    run: u64,
}

pub struct Cache<M> {
    layout: Layout,
    memory: M,
    len: u32,
    points: Vec<Point>,
    entries: FxHashMap<u64, Entry>,
    /// The jumps that lead to each guest address, or will when it is translated.
    links: FxHashMap<u64, Vec<u32>>,
    checked: FxHashSet<u64>,
    borrowers: FxHashSet<u64>,
    checks_all: bool,
    padded: FxHashSet<u64>,
    /// The first pad of each chain.
    chains: FxHashMap<u16, u32>,
    singles: FxHashMap<Entrance, u32>,
}

impl<M: CodeMemory> Cache<M> {
    pub fn new(layout: Layout, memory: M, checks_all: bool) -> Cache<M> {
        let (points, entries, links, checked, padded, chains, singles) = Default::default();
        let mut cache = Cache {
            layout,
            memory,
            len: 0,
            points,
            entries,
            links,
            checked,
            borrowers: FxHashSet::default(),
            checks_all,
            padded,
            chains,
            singles,
        };
        let mut a = cache.assembler();
        branch::last_resort(&mut a);
        cache.append(a, &[]).expect("the cache is empty");
        (0..=u16::MAX).for_each(|bucket| cache.memory.set_bucket(bucket, layout.code));
        cache
    }

    /// The host address, if nothing needs to be translated for it.
    pub fn find(&self, entrance: Entrance) -> Option<u64> {
        let offset = match entrance {
            Entrance::Bounce(_) | Entrance::Once(_) => *self.singles.get(&entrance)?,
            Entrance::Checked(rip) if !self.is_checked(rip) => return None,
            Entrance::Indirect(rip) if !self.padded.contains(&rip) => return None,
            Entrance::Lent(rip) if !self.borrowers.contains(&rip) => return None,
            Entrance::Plain(rip)
            | Entrance::Checked(rip)
            | Entrance::Lent(rip)
            | Entrance::Indirect(rip) => self.entries.get(&rip)?.offset,
        };
        Some(self.layout.code + u64::from(offset))
    }

    pub fn translate(
        &mut self,
        entrance: Entrance,
        code: &impl GuestCode,
    ) -> Result<u64, Untranslated> {
        if let Some(address) = self.find(entrance) {
            return Ok(address);
        }
        match entrance {
            Entrance::Bounce(rip) | Entrance::Once(rip) => self.add_single(entrance, rip, code)?,
            Entrance::Plain(rip) => self.ensure(rip, code)?,
            Entrance::Checked(rip) | Entrance::Lent(rip) => {
                self.borrowers.extend((entrance == Entrance::Lent(rip)).then_some(rip));
                self.checked.insert(rip);
                if let Some(old) = self.entries.remove(&rip) {
                    self.add_run(old.run, code)?;
                }
                self.ensure(rip, code)?;
            }
            Entrance::Indirect(rip) => {
                self.ensure(rip, code)?;
                self.add_pad(rip)?;
            }
        }
        Ok(self.find(entrance).expect("it has just been translated"))
    }

    /// `None` if the address is not in the cache.
    pub fn point(&self, address: u64) -> Option<Point> {
        let offset = address.checked_sub(self.layout.code).filter(|&it| it < self.len.into())?;
        let after = self.points.partition_point(|point| u64::from(point.offset) <= offset);
        Some(self.points[after - 1])
    }

    fn is_checked(&self, rip: u64) -> bool {
        self.checks_all || self.checked.contains(&rip)
    }

    fn assembler(&self) -> Assembler {
        Assembler::new(self.layout, self.len)
    }

    fn ensure(&mut self, rip: u64, code: &impl GuestCode) -> Result<(), Untranslated> {
        if self.entries.contains_key(&rip) { Ok(()) } else { self.add_run(rip, code) }
    }

    fn add_run(&mut self, run: u64, code: &impl GuestCode) -> Result<(), Untranslated> {
        let mut a = self.assembler();
        if !code.contains(Addr(run)) {
            // The runtime's own code, for the clock.
            go_native(&mut a, run);
            return self.append(a, &[(run, Entry { offset: self.len, run })]);
        }
        let mut bytes = [0; LONGEST_RUN];
        let len = code.fetch(Addr(run), &mut bytes);
        let (mut decoder, mut info) = (decoder(&bytes[..len], run), InstructionInfoFactory::new());
        let mut entries = Vec::new();
        loop {
            let (rip, start) = (decoder.ip(), decoder.position());
            let instruction = decoder.decode();
            if decoder.last_error() == DecoderError::NoMoreBytes {
                if entries.is_empty() {
                    return Err(Untranslated::NoCode);
                }
                a.link(&[JUMP], rip);
                break;
            }
            entries.push((rip, Entry { offset: a.offset(), run }));
            let (bytes, is_checked) = (&bytes[start..decoder.position()], self.is_checked(rip));
            let (a, info, borrows) = (&mut a, &mut info, self.borrowers.contains(&rip));
            if !(Translation { a, info, instruction, bytes, is_checked, borrows }).emit() {
                break;
            }
        }
        self.append(a, &entries)
    }

    fn add_pad(&mut self, target: u64) -> Result<(), Untranslated> {
        let (mut a, bucket, offset) = (self.assembler(), branch::bucket(target), self.len);
        branch::pad(&mut a, target, self.chains.get(&bucket).copied().unwrap_or(0));
        self.append(a, &[])?;
        self.chains.insert(bucket, offset);
        self.memory.set_bucket(bucket, self.layout.code + u64::from(offset));
        self.padded.insert(target);
        Ok(())
    }

    fn add_single(
        &mut self,
        entrance: Entrance,
        rip: u64,
        code: &impl GuestCode,
    ) -> Result<(), Untranslated> {
        let (mut a, mut bytes, offset) = (self.assembler(), [0; 15], self.len);
        let len = code.fetch(Addr(rip), &mut bytes);
        let instruction = decoder(&bytes[..len], rip).decode();
        if instruction.is_invalid() {
            return Err(Untranslated::NoCode);
        }
        a.reach(rip);
        let (info, bytes) = (&mut InstructionInfoFactory::new(), &bytes[..instruction.len()]);
        let borrows = self.borrowers.contains(&rip);
        let mut translation =
            Translation { a: &mut a, info, instruction, bytes, is_checked: true, borrows };
        if entrance == Entrance::Bounce(rip) {
            translation.with_operand(slot::bounce());
            a.call(None);
        } else if translation.emit() {
            go_native(&mut a, instruction.next_ip());
        }
        self.append(a, &[])?;
        self.singles.insert(entrance, offset);
        Ok(())
    }

    /// Writes the code out, and only then lets anything lead to it.
    fn append(&mut self, mut a: Assembler, entries: &[(u64, Entry)]) -> Result<(), Untranslated> {
        let links = std::mem::take(&mut a.links);
        for &Link { offset, target } in &links {
            let own = entries.binary_search_by_key(&target, |entry| entry.0).ok();
            let entry = own.map(|nth| &entries[nth].1).or(self.entries.get(&target));
            a.aim(offset, entry.map_or(a.offset(), |entry| entry.offset));
            if entry.is_none() {
                a.reach(target);
                a.exit();
            }
        }
        if a.offset() > CODE_LEN {
            return Err(Untranslated::CacheIsFull);
        }
        self.memory.write(a.start, &a.bytes);
        self.len = a.offset().next_multiple_of(16);
        self.points.extend(a.points);

        for &(rip, entry) in entries {
            self.entries.insert(rip, entry);
            for &link in self.links.get(&rip).into_iter().flatten() {
                self.memory.patch(link, distance(link, entry.offset));
            }
        }
        links.iter().for_each(|link| self.links.entry(link.target).or_default().push(link.offset));
        Ok(())
    }
}
