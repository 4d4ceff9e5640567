//! Running ahead in compiled code, to list the lines of a table that a thread will use.
//!
//! Nothing is unknown here: an absent line reads as zeroes. To a hash table that is an empty slot, so the
//! run finds each key's first probe. The next run has that line, and finds the second. For tables in which
//! zero means a full slot, the terrain can give another filler.

mod overlay;

use std::io;

use overlay::{Overlay, View};
use tessellate_interpreter::{Code, Cpu, Parts};
use tessellate_sys::sandbox::{Exit, Miss, Sandbox};
use tessellate_types::{Access, Addr, Page, Registers, VectorState};

use crate::LINE_SIZE;

/// Instructions between two calls of [`Terrain::goes_on`]: about 10 us.
pub const STRETCH: i64 = 20_000;
/// What leaving compiled code costs, in instructions.
const EXIT_COST: i64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    /// It is present, at its own address in this process.
    Readable,
    /// Its lines are listed.
    Table,
    Absent,
}

/// The program's memory, as far as it can be read without waiting.
pub trait Terrain {
    fn sight(&mut self, instruction: Addr, page: Page) -> Sight;
    /// Bytes of one page that was readable. Returns false if it has gone since.
    fn read(&mut self, from: Addr, into: &mut [u8]) -> bool;
    /// A line of any other page.
    fn line(&mut self, line: Addr, sight: Sight) -> Option<[u8; LINE_SIZE]>;
    /// Each byte of a line that is not to be had, if its first use is of four bytes.
    fn filler(&self) -> u8 {
        0
    }
    /// It is told how many lines have been listed.
    fn goes_on(&mut self, listed: usize) -> bool;
}

/// Serves any thread of one program, one at a time.
pub struct Scout {
    sandbox: Sandbox,
    /// For the instructions that are not compiled.
    code: Code,
    overlay: Overlay,
}

impl Scout {
    /// Fails if the host allows no memory that can be both written and run.
    pub fn new() -> io::Result<Scout> {
        Ok(Scout { sandbox: Sandbox::new()?, code: Code::new()?, overlay: Overlay::default() })
    }

    /// It then finds nothing in code that it has not seen, and should be replaced.
    pub fn is_full(&self) -> bool {
        self.sandbox.is_full() || self.code.is_full()
    }

    /// Lists up to `most` lines. If it ends at an instruction that cannot be run ahead, such as a system
    /// call, it returns the registers there.
    pub fn run(
        &mut self,
        registers: &Registers,
        vectors: &VectorState,
        most: usize,
        terrain: &mut impl Terrain,
    ) -> Option<Cpu> {
        let Scout { sandbox, code, overlay } = self;
        let mut cpu = Cpu::new(registers);
        cpu.set_vectors(vectors);
        overlay.clear();
        sandbox.reset(registers.fs_base);
        sandbox.bank().clone_from(cpu.bank());
        sandbox.jump(registers.rip);
        *sandbox.budget() = STRETCH;
        let mut view = View { overlay, sandbox, terrain, instruction: Addr::NULL, len: 0 };
        while view.overlay.listed.len() <= most && view.overlay.has_room() {
            let exit = view.sandbox.run(&mut |at, into| fetch(view.terrain, at, into));
            view.finish_straddle();
            *view.sandbox.budget() -= EXIT_COST;
            match exit {
                Exit::Miss(addr, Miss { instruction, len, access }) => {
                    view.instruction = instruction;
                    view.supply(addr, len.into(), access);
                }
                Exit::Spent if view.terrain.goes_on(view.overlay.listed.len()) => {
                    *view.sandbox.budget() = STRETCH
                }
                Exit::Unsupported(rip) => {
                    (cpu.rip, cpu.unknown, view.instruction) = (rip, Parts::NONE, Addr(rip));
                    cpu.bank().clone_from(view.sandbox.bank());
                    let index = code.find(rip, |into| fetch(view.terrain, Addr(rip), into));
                    if index.is_none_or(|index| cpu.execute(code, index, &mut view).is_err()) {
                        return Some(cpu);
                    }
                    view.sandbox.bank().clone_from(cpu.bank());
                    view.sandbox.jump(cpu.rip);
                }
                Exit::Spent | Exit::DeadEnd => break,
            }
        }
        overlay.listed.truncate(most);
        None
    }

    /// By the last run, in the order of their first use. Each comes once, with its strongest access.
    pub fn listed(&self) -> &[(Addr, Access)] {
        &self.overlay.listed
    }
}

fn fetch(terrain: &mut impl Terrain, from: Addr, into: &mut [u8]) -> usize {
    let in_first = (tessellate_types::PAGE_SIZE - from.0 % tessellate_types::PAGE_SIZE) as usize;
    let (first, second) = into.split_at_mut(in_first.min(into.len()));
    let read = |(at, piece): (Addr, &mut [u8])| {
        let is_readable = overlay::sight(terrain, Addr::NULL, at.page()) == Sight::Readable;
        (is_readable && terrain.read(at, piece)).then_some(piece.len())
    };
    let next = Addr(from.0.wrapping_add(first.len() as u64));
    [(from, first), (next, second)].into_iter().filter(|it| !it.1.is_empty()).map_while(read).sum()
}
