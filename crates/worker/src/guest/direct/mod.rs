//! Carries out an instruction that has touched a direct mapping, which no node has the pages of.

mod string;

use tessellate_linux::calls::DirectAccess;
use tessellate_linux::files::{review_direct, save_before_telling};
use tessellate_linux::{Machine, Thread};
use tessellate_sys::{Addition, Detached, PageFault, Trap};
use tessellate_types::{Access, Addr, PAGE_SIZE, Registers, Span, VectorState};

use crate::faults::Refusal;
use crate::faults::direct::{Declined, access_word, check_allowed, note_copied, place_in_file};
use crate::guest::Guest;

const LONGEST_INSTRUCTION: usize = 15;

/// Why an instruction has had no effect.
enum Undone {
    /// It is to be run again, after this.
    Trapped(Trap),
    Refused(Refusal, Addr),
    /// It needs a real page.
    Unfit,
}

impl From<(Declined, Addr)> for Undone {
    fn from((why, addr): (Declined, Addr)) -> Undone {
        match why {
            Declined::Failed(_) => Undone::Refused(Refusal::BeyondFile, addr),
            Declined::NotDirect | Declined::Interrupted => Undone::Trapped(Trap::Stepped),
        }
    }
}

/// Returns what the thread has met meanwhile.
pub(super) fn on_direct_fault(guest: &mut Guest, thread: &mut Thread, fault: PageFault) -> Trap {
    // As with `sem_post`, a store here may tell another process of those to a larger file.
    if fault.access == Access::Write {
        save_before_telling(guest, thread.caller());
    }
    let before = (thread.registers, guest.vector_state());
    let undone = match carry_out(guest, &mut thread.registers, fault, &before.1) {
        Ok(trap) => {
            if let Some(file) = guest.faults.due_for_review.take() {
                review_direct(guest, thread.caller(), file, false);
            }
            return trap;
        }
        Err(undone) => undone,
    };
    thread.registers = before.0;
    guest.set_vector_state(&before.1).expect("it was this CPU's");
    match undone {
        Undone::Trapped(trap) => trap,
        Undone::Refused(why, addr) => Trap::Exception(why.exception(PageFault { addr, ..fault })),
        Undone::Unfit => {
            if let Some((file, _)) = place_in_file(&guest.faults, fault.addr, Access::Read) {
                if review_direct(guest, thread.caller(), file, true) {
                    guest.halt(&format!(
                        "the instruction at {:#x} cannot be used on a file that another process \
                             has mapped too: let one of them have the file at a time",
                        thread.registers.rip
                    ));
                }
                note_copied(&mut guest.faults, file);
            }
            Trap::Stepped
        }
    }
}

fn carry_out(
    guest: &mut Guest,
    registers: &mut Registers,
    fault: PageFault,
    vectors: &VectorState,
) -> Result<Trap, Undone> {
    let (rip, mut code) = (Addr(registers.rip), [0; LONGEST_INSTRUCTION]);
    let mut len = rest_of_page(rip).min(code.len());
    if fault.fetch || guest.read(rip, &mut code[..len]).is_err() {
        return Err(Undone::Unfit);
    }
    if guest.read(rip + len as u64, &mut code[len..]).is_ok() {
        len = code.len();
    }
    let code = &code[..len];
    if let Some(instruction) = string::decode(code, registers.rip) {
        return string::advance(guest, registers, &instruction).map(|()| Trap::Stepped);
    }
    // A counter that another process keeps adding to is never as it was last seen.
    if let Some(addition) = Addition::decode(code, registers)
        && addition.word.start == fault.addr
        && is_in_one_word(addition.word)
    {
        let add = DirectAccess::Add { len: addition.word.len() as u8, amount: addition.amount() };
        let old =
            access_word(&mut guest.faults, fault.addr, add).map_err(|why| (why, fault.addr))?;
        addition.finish(old, registers);
        return Ok(Trap::Stepped);
    }
    let instruction = Detached::decode(code, registers)
        .filter(|it| it.operand.contains(fault.addr))
        .filter(|it| !it.is_atomic || is_in_one_word(it.operand));
    run_on_copy(guest, registers, &instruction.ok_or(Undone::Unfit)?, fault, vectors)
}

fn run_on_copy(
    guest: &mut Guest,
    registers: &mut Registers,
    instruction: &Detached,
    fault: PageFault,
    vectors: &VectorState,
) -> Result<Trap, Undone> {
    let Detached { operand, loads, stores, is_masked, .. } = *instruction;
    let mut old = vec![0; operand.len() as usize];
    let (first, second) = old.split_at_mut(rest_of_page(operand.start).min(operand.len() as usize));
    for (at, piece) in [(operand.start, first), (operand.end - second.len() as u64, second)] {
        // A mask may spare a page that is not there.
        let is_needed = !is_masked || at.page() == fault.addr.page();
        let loaded = if loads { load(guest, at, piece) } else { Ok(()) };
        loaded.or_else(|undone| if is_needed { Err(undone) } else { Ok(()) })?;
    }
    let (before, mut new) = (*registers, old.clone());
    let trap = run_once(guest, registers, instruction, &mut new)?;
    if !stores {
        return Ok(trap);
    }
    if is_masked {
        // The bytes that it stores come out the same, whatever was there.
        let mut again = vec![u8::MAX; new.len()];
        *registers = before;
        guest.set_vector_state(vectors).expect("it was this CPU's");
        run_once(guest, registers, instruction, &mut again)?;
        let stored = Vec::from_iter((0..new.len()).filter(|&at| new[at] == again[at]));
        for run in stored.chunk_by(|one, next| one + 1 == *next) {
            store(guest, operand.start + run[0] as u64, &new[run[0]..][..run.len()])?;
        }
    } else if !loads || !is_in_one_word(operand) {
        store(guest, operand.start, &new)?;
    } else if new != old {
        let (len, expected, new) = (operand.len() as u8, number(&old), number(&new));
        let exchange = DirectAccess::Exchange { len, expected, new };
        let found = access_word(&mut guest.faults, operand.start, exchange);
        if found.map_err(|why| (why, operand.start))? != expected {
            return Err(Undone::Trapped(Trap::Stepped));
        }
    }
    Ok(trap)
}

fn run_once(
    guest: &mut Guest,
    registers: &mut Registers,
    instruction: &Detached,
    operand: &mut [u8],
) -> Result<Trap, Undone> {
    let (rip, mut was_kicked) = (registers.rip, false);
    // Kicks wait, or one could always come just ahead of the instruction.
    let outcome = loop {
        match guest.host.vcpu.run_detached(registers, instruction, operand) {
            None => break Err(Undone::Unfit),
            Some(Trap::Kicked) => was_kicked = true,
            Some(Trap::Interrupted) => guest.mailbox.admission().take_interrupt(),
            Some(trap) if registers.rip == rip => break Err(Undone::Trapped(trap)),
            Some(trap) => break Ok(trap),
        }
        if registers.rip != rip {
            break Ok(Trap::Stepped);
        }
    };
    if was_kicked {
        guest.host.vcpu.kicker().kick();
    }
    outcome
}

fn load(guest: &mut Guest, from: Addr, into: &mut [u8]) -> Result<(), Undone> {
    check(guest, Span::at(from, into.len() as u64), Access::Read)?;
    guest.read(from, into).or(Err(Undone::Refused(Refusal::BeyondFile, from)))
}

fn store(guest: &mut Guest, to: Addr, bytes: &[u8]) -> Result<(), Undone> {
    check(guest, Span::at(to, bytes.len() as u64), Access::Write)?;
    // Or its first part would be stored, though the second lies beyond the end of the file.
    if bytes.len() > rest_of_page(to) {
        load(guest, (to + 1).page_ceil(), &mut [0])?;
    }
    guest.write(to, bytes).or(Err(Undone::Refused(Refusal::BeyondFile, to)))
}

/// The span lies in two pages at most.
fn check(guest: &Guest, span: Span, access: Access) -> Result<(), Undone> {
    let starts = [span.start, span.start.page_ceil()].into_iter();
    starts.filter(|&at| span.contains(at)).try_for_each(|at| {
        check_allowed(&guest.faults, at, access).map_err(|why| Undone::Refused(why, at))
    })
}

fn rest_of_page(addr: Addr) -> usize {
    (PAGE_SIZE - addr.offset_in_page()) as usize
}

fn is_in_one_word(span: Span) -> bool {
    span.start.0 % 8 + span.len() <= 8
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
