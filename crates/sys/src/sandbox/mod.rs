//! Runs a guest's code without effects, compiled, at about a third of its native speed.
//!
//! Every access looks its page up in a table. A load may be led to the guest's own page, but a store only
//! to the sandbox's *arena*. What the table lacks is a [`Miss`], and the caller says where in the arena those bytes are.
//! Only instructions that could have a [stub](crate::stubs) are copied, so no code can harm the caller.

mod block;
mod flags;
mod gate;

use std::cell::Cell;
use std::io;

use block::Block;
use gate::{ENTRIES, State};
use iced_x86::{Decoder, DecoderError, InstructionInfoFactory, Register};
use rustc_hash::FxHashMap;
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, PAGE_SIZE, Page};

use crate::mapped::Mapped;
use crate::signals;
use crate::stubs::Bank;
use crate::stubs::assemble::widest_vector;

pub const ARENA_LEN: usize = 512 << 10;
const CODE_LEN: u64 = 4 << 20;
/// More than any block takes.
const CODE_RESERVE: usize = 32 << 10;
/// Below the state, for signal handlers.
const STACK_LEN: u64 = 128 << 10;
const ARENA_START: u64 = STACK_LEN + (size_of::<State>() as u64).next_multiple_of(PAGE_SIZE);
const TRAPPED: u32 = u32::MAX;

thread_local! {
    /// Where the code that this thread is in begins.
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Copies the bytes of code at an address, and says how many there are.
pub type Fetch<'a> = dyn FnMut(Addr, &mut [u8; LONGEST_INSTRUCTION]) -> usize + 'a;

#[derive(Clone, Copy, Debug)]
pub struct Miss {
    pub instruction: Addr,
    pub len: u8,
    pub access: Access,
}

#[derive(Clone, Copy, Debug)]
pub enum Exit {
    /// [`Sandbox::supply`] follows.
    Miss(Addr, Miss),
    /// It can go on with a new budget.
    Spent,
    /// The bank is as before the instruction at this address, which the caller may carry out.
    Unsupported(u64),
    /// An instruction trapped, or could not be fetched.
    DeadEnd,
}

/// A way out. Its numbers are offsets in the code.
#[derive(Clone, Copy)]
enum Site {
    Miss { miss: Miss, resume: usize },
    Spent { resume: usize },
    Unsupported { rip: u64 },
    Link { end: usize, target: u64 },
    Indirect,
}

#[derive(Clone, Copy)]
enum Next {
    Guests(u64),
    Compiled(usize),
    /// The same, once it has been supplied with so many bytes.
    Waiting(usize, u8),
    Nothing,
}

/// It never notices that code has changed.
pub struct Sandbox {
    data: Mapped,
    code: Mapped,
    code_used: usize,
    blocks: FxHashMap<u64, usize>,
    sites: Vec<Site>,
    mapped: Vec<Page>,
    next: Next,
    info: InstructionInfoFactory,
}

impl Sandbox {
    /// Fails if the host allows no memory that can be both written and run.
    pub fn new() -> io::Result<Sandbox> {
        signals::install_handlers();
        let prot = libc::PROT_READ | libc::PROT_WRITE;
        let mut sandbox = Sandbox {
            data: Mapped::new(ARENA_START + ARENA_LEN as u64, prot)?,
            code: Mapped::new(CODE_LEN, prot | libc::PROT_EXEC)?,
            code_used: 0,
            blocks: FxHashMap::default(),
            sites: Vec::new(),
            mapped: (0..ENTRIES as u64).map(Page).collect(),
            next: Next::Nothing,
            info: InstructionInfoFactory::new(),
        };
        sandbox.reset(0);
        let state = sandbox.state();
        (state.leave, state.width) = (gate::leave as *const () as u64, 16);
        // No target is looked for in its neighbour's entry.
        state.targets.keys = std::array::from_fn(|index| index as u64 + 1);
        Ok(sandbox)
    }

    /// It then compiles no more, and should be replaced.
    pub fn is_full(&self) -> bool {
        self.code_used + CODE_RESERVE > CODE_LEN as usize
    }

    /// Unmaps every page.
    pub fn reset(&mut self, fs_base: u64) {
        while let Some(page) = self.mapped.pop() {
            self.unmap(page);
        }
        self.state().fs_base = fs_base;
    }

    /// Loads go to the page itself. If it turns out to be absent, that is a dead end.
    pub fn map_for_reading(&mut self, page: Page) {
        self.mapped.push(page);
        let (table, index) = (&mut self.state().readable, page.0 as usize % ENTRIES);
        (table.keys[index], table.values[index]) = (page.addr().0, page.addr().0);
    }

    /// Loads and stores go to this offset in the arena.
    pub fn map_to_copy(&mut self, page: Page, offset: usize) {
        self.mapped.push(page);
        let (copy, index) = (self.in_arena(offset, PAGE_SIZE), page.0 as usize % ENTRIES);
        let State { readable, writable, .. } = self.state();
        for table in [readable, writable] {
            (table.keys[index], table.values[index]) = (page.addr().0, copy);
        }
    }

    pub fn unmap(&mut self, page: Page) {
        let (state, index) = (self.state(), page.0 as usize % ENTRIES);
        let neighbour = (index as u64 + 1) * PAGE_SIZE;
        (state.readable.keys[index], state.writable.keys[index]) = (neighbour, neighbour);
    }

    pub fn jump(&mut self, rip: u64) {
        self.next = Next::Guests(rip);
    }

    /// The access that missed is made at this offset in the arena.
    pub fn supply(&mut self, offset: usize) {
        let Next::Waiting(resume, len) = self.next else { panic!("nothing has missed") };
        self.state().address = self.in_arena(offset, len.into());
        self.next = Next::Compiled(resume);
    }

    /// Roughly how many more instructions may run.
    pub fn budget(&mut self) -> &mut i64 {
        &mut self.state().budget
    }

    /// Only a [`jump`](Sandbox::jump) can follow. Its MXCSR is ignored.
    pub fn bank(&mut self) -> &mut Bank {
        self.next = Next::Nothing;
        &mut self.state().bank
    }

    /// It begins with a page.
    pub fn arena(&mut self) -> &mut [u8; ARENA_LEN] {
        // SAFETY: it is in our mapping, and compiled code runs only while we are borrowed.
        unsafe { &mut *(self.in_arena(0, ARENA_LEN as u64) as *mut _) }
    }

    pub fn run(&mut self, fetch: &mut Fetch) -> Exit {
        self.try_run(fetch).unwrap_or(Exit::DeadEnd)
    }

    fn try_run(&mut self, fetch: &mut Fetch) -> Option<Exit> {
        let mut offset = match std::mem::replace(&mut self.next, Next::Nothing) {
            Next::Guests(rip) => self.block(rip, fetch)?,
            Next::Compiled(offset) => offset,
            Next::Waiting(..) | Next::Nothing => return None,
        };
        let code = self.code.at(0, CODE_LEN) as u64;
        loop {
            self.state().resume = code + offset as u64;
            RUNNING.set(Some(code));
            // SAFETY: compiled code jumps only to compiled code, and stores only to the state and through
            // addresses that `in_arena` has checked. The gate keeps what a function must, and traps are recovered.
            let site = unsafe { gate::enter(self.state()) };
            RUNNING.set(None);
            match *self.sites.get(site as usize)? {
                Site::Miss { miss, resume } => {
                    self.next = Next::Waiting(resume, miss.len);
                    let addr = self.state().spilled[Register::R10.number()];
                    return Some(Exit::Miss(Addr(addr), miss));
                }
                Site::Spent { resume } => {
                    self.next = Next::Compiled(resume);
                    return Some(Exit::Spent);
                }
                Site::Unsupported { rip } => return Some(Exit::Unsupported(rip)),
                Site::Link { end, target } => {
                    offset = self.block(target, fetch)?;
                    self.write_code(end - 4, &(offset.wrapping_sub(end) as u32).to_le_bytes());
                }
                Site::Indirect => {
                    let target = self.state().address;
                    offset = self.block(target, fetch)?;
                    let (table, index) = (&mut self.state().targets, target as usize % ENTRIES);
                    (table.keys[index], table.values[index]) = (target, code + offset as u64);
                }
            }
        }
    }

    fn block(&mut self, rip: u64, fetch: &mut Fetch) -> Option<usize> {
        if let Some(&offset) = self.blocks.get(&rip) {
            return Some(offset);
        }
        let decode = &mut |rip| {
            let mut bytes = [0; LONGEST_INSTRUCTION];
            let len = fetch(Addr(rip), &mut bytes);
            let mut decoder = Decoder::with_ip(64, &bytes[..len], rip, 0);
            Some(decoder.decode()).filter(|_| decoder.last_error() != DecoderError::NoMoreBytes)
        };
        decode(rip).filter(|_| !self.is_full())?;
        let (start, sites, info) = (self.code_used, &mut self.sites, &mut self.info);
        let (bytes, exits, uses_wide_vectors) = Default::default();
        let mut block = Block { start, bytes, sites, exits, uses_wide_vectors, info, decode };
        block.compile(rip).ok()?;
        let Block { bytes, uses_wide_vectors, .. } = block;
        if uses_wide_vectors {
            // The gate saves the masks with instructions of this extension.
            let most = if is_x86_feature_detected!("avx512bw") { 64 } else { 32 };
            self.state().width = widest_vector().min(most) as u64;
        }
        self.write_code(start, &bytes);
        self.code_used += bytes.len().next_multiple_of(16);
        self.blocks.insert(rip, start);
        Some(start)
    }

    fn write_code(&mut self, offset: usize, bytes: &[u8]) {
        let to = self.code.at(offset as u64, bytes.len() as u64);
        // SAFETY: the range is ours, and is not being run.
        unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    }

    fn in_arena(&self, offset: usize, len: u64) -> u64 {
        assert!(offset < ARENA_LEN);
        self.data.at(ARENA_START + offset as u64, len) as u64
    }

    fn state(&mut self) -> &mut State {
        // SAFETY: as in `arena`. It is aligned, and any bits are valid for it.
        unsafe { &mut *self.data.at(STACK_LEN, size_of::<State>() as u64).cast() }
    }
}

/// Called by the signal handler. If compiled code has trapped, makes it leave.
pub(crate) fn recover(info: &libc::siginfo_t, context: &mut libc::mcontext_t) -> bool {
    let rip = context.gregs[libc::REG_RIP as usize] as u64;
    // A signal that a process has sent is no trap.
    let is_ours =
        info.si_code > 0 && RUNNING.get().is_some_and(|it| (it..it + CODE_LEN).contains(&rip));
    if is_ours {
        context.gregs[libc::REG_RIP as usize] = gate::leave as *const () as i64;
        context.gregs[libc::REG_R10 as usize] = TRAPPED.into();
    }
    is_ours
}
