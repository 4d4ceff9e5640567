//! Runs a guest in translated code for as long as it uses split pages or borrowed lines.

use std::sync::atomic::Ordering;
use std::time::Instant;

use tessellate_translate::{Entrance, Point, Remedy, Untranslated};
use tessellate_types::{Addr, Exception, Registers};

use super::{
    GENERAL_PROTECTION_VECTOR, RESUME_FLAG, TRAP_FLAG, Trap, Vcpu, call, emulate, is_single_step,
};
use crate::split::code::Translations;
use crate::window::is_guests;
use crate::{Cause, PageFault, Window, lines};

const ALIGNMENT_CHECK_FLAG: u64 = 1 << 18;

/// What to do next with a guest that has trapped.
pub(super) enum Next {
    Report(Trap),
    Enter(Entrance),
}

/// How a stay in translated code ended.
pub(super) enum Stay {
    Trap(Trap),
    /// The guest can go on from here.
    Exit(Entrance),
    /// It never began, since the guest can only run natively here.
    Refused,
}

/// Is shown the guest's registers after each host instruction, and says whether to run another.
pub(super) type Watcher<'a> = dyn FnMut(&Vcpu, &Registers) -> bool + 'a;

impl Vcpu {
    /// As [`run`](Vcpu::run), but the guest can use the parts of split pages that the node has.
    pub fn run_with(&mut self, window: &Window, registers: &mut Registers) -> Trap {
        self.pace.note_start(Instant::now, window.split().reviews());
        let trap = self.go_on(window, registers, Next::Enter(Entrance::Plain(registers.rip)), None);
        if let Trap::Fault(_) = trap {
            self.pace.note_miss(Instant::now, window.split().reviews());
        }
        trap
    }

    /// Completes a single step that has ended in `trap`, if that was for a split page.
    pub(super) fn finish_step(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        trap: Trap,
    ) -> Trap {
        let start = (registers.rip, registers.rcx);
        let next = self.use_parts(window, registers, trap, true);
        self.go_on(window, registers, next, Some(&mut |_, now| (now.rip, now.rcx) == start))
    }

    pub(super) fn go_on(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        mut next: Next,
        mut watcher: Option<&mut Watcher>,
    ) -> Trap {
        loop {
            let entrance = match next {
                Next::Report(trap) => return trap,
                Next::Enter(entrance) => entrance,
            };
            if watcher.as_mut().is_some_and(|watcher| !watcher(self, registers)) {
                return Trap::Stepped;
            }
            let is_wanted = matches!(entrance, Entrance::Once(_)) || self.is_translating(window);
            let stay = match is_wanted {
                true => self.stay(window, registers, entrance, watcher.as_deref_mut()),
                false => Stay::Refused,
            };
            let trap = match stay {
                Stay::Exit(entrance) => {
                    next = Next::Enter(entrance);
                    continue;
                }
                Stay::Trap(Trap::Exception(it)) if it.trap_number == GENERAL_PROTECTION_VECTOR => {
                    self.raise_natively(window, registers, it)
                }
                Stay::Trap(trap) => trap,
                Stay::Refused if watcher.is_some() => self.step_natively(window, registers),
                Stay::Refused => self.run(registers),
            };
            next = self.use_parts(window, registers, trap, false);
        }
    }

    /// For a wild address, the CPU's answer depends on which register held it. So we ask it again.
    fn raise_natively(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        ours: Exception,
    ) -> Trap {
        match self.step_natively(window, registers) {
            Trap::Fault(fault) if window.split().contains(fault.addr.page()) => {
                Trap::Fault(PageFault { cause: Cause::NeedsWholePage, ..fault })
            }
            Trap::Fault(_) if !is_guests(Addr(registers.rip)) => Trap::Exception(ours),
            Trap::Stepped => Trap::Kicked,
            trap => trap,
        }
    }

    fn use_parts(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        trap: Trap,
        is_step: bool,
    ) -> Next {
        let split = window.split();
        let trap = match if is_step { Err(trap) } else { self.use_excerpt(window, registers, trap) }
        {
            Ok(next) => return next,
            Err(trap) => trap,
        };
        if let Trap::Fault(fault) = trap
            && let Some(next) = self.use_lines(window, registers, fault, is_step)
        {
            return next;
        }
        let fault = match trap {
            Trap::Fault(it) if it.cause == Cause::Absent && split.contains(it.addr.page()) => it,
            _ => return Next::Report(trap),
        };
        self.pace.note_fault(Instant::now(), split.reviews());
        self.frame.runner().last_fault.store(fault.addr.0, Ordering::Relaxed);
        if std::mem::take(&mut self.was_in_gate) {
            return Next::Enter(Entrance::Plain(registers.rip));
        }
        let needs_whole = PageFault { cause: Cause::NeedsWholePage, ..fault };
        let whole = Trap::Fault(needs_whole);
        if fault.fetch || !self.can_translate(registers) {
            return Next::Report(whole);
        }
        let mut code = [0; 15];
        let (len, obstacle) = split.fetch_instruction(Addr(registers.rip), &mut code);
        if !self.is_translating(window)
            && emulate::jump_through_slot(window, registers, &code[..len])
        {
            return Next::Enter(Entrance::Plain(registers.rip));
        }
        let outcome = match tessellate_translate::remedy(&code[..len], registers) {
            Remedy::WholePage => Err(whole),
            // It has just left the node, or may not be translated.
            Remedy::MoreCode => Err(obstacle.map_or(whole, Trap::Fault)),
            Remedy::Check(touches) => {
                let miss = touches.iter().find_map(|touch| split.refusal(touch.span, touch.access));
                let is_explained = touches
                    .iter()
                    .any(|touch| touch.span.contains(fault.addr) && touch.access >= fault.access);
                return match miss {
                    Some(miss) => Next::Report(Trap::Fault(miss)),
                    None if !is_explained => Next::Report(whole),
                    None if self.is_translating(window) => {
                        Next::Enter(Entrance::Checked(registers.rip))
                    }
                    None => Next::Enter(Entrance::Once(registers.rip)),
                };
            }
            Remedy::Bounce { touch, reads, next_rip } => {
                self.bounce(window, registers, touch, reads, next_rip, needs_whole)
            }
            Remedy::Emulate(string) => {
                emulate::string_move(window, registers, string, needs_whole).map_err(Trap::Fault)
            }
        };
        outcome.map_or_else(Next::Report, |()| Next::Enter(Entrance::Plain(registers.rip)))
    }

    fn is_translating(&self, window: &Window) -> bool {
        self.lines.is_some()
            || self.excerpt.is_some()
            || self.pace.is_fast(window.split().reviews())
            || window.split().translates_always()
    }

    /// Translated code needs GS, and would show itself to a guest that steps or checks alignment.
    pub(super) fn can_translate(&self, registers: &Registers) -> bool {
        registers.gs_base == 0
            && registers.rflags & (TRAP_FLAG | ALIGNMENT_CHECK_FLAG) == 0
            && self.frame.accepts(registers)
    }

    /// Runs translated code until the next signal. The registers are the guest's own afterwards.
    pub(super) fn stay(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        entrance: Entrance,
        watcher: Option<&mut Watcher>,
    ) -> Stay {
        if !self.can_translate(registers) || !self.frame.prepare_for_translation() {
            return Stay::Refused;
        }
        let (code, address) = match window.split().enter(entrance) {
            Ok(found) => found,
            Err(Untranslated::NoCode) => return Stay::Refused,
            Err(Untranslated::CacheIsFull) => return Stay::Exit(entrance),
        };
        let runner = self.frame.runner();
        runner.slots.fs_base.store(registers.fs_base, Ordering::Relaxed);
        let excerpt = self.excerpt.clone().filter(|_| self.lines.is_none());
        let lines = || lines::table_address(self.lines.as_deref());
        runner
            .slots
            .lines
            .store(excerpt.as_ref().map_or_else(lines, |it| it.address()), Ordering::Relaxed);
        runner.slots.call.store(call::address(), Ordering::Relaxed);
        self.lines.iter().for_each(|it| it.enter());
        excerpt.iter().for_each(|it| it.enter());
        runner.slots.is_inside.store(true, Ordering::SeqCst);
        let stay = match code.is_stale() {
            true => Stay::Exit(entrance),
            false => self.run_in(&code, address, registers, watcher),
        };
        self.frame.runner().slots.is_inside.store(false, Ordering::Release);
        self.lines.iter().for_each(|it| it.leave());
        excerpt.iter().for_each(|it| it.leave());
        stay
    }

    fn run_in(
        &mut self,
        code: &Translations,
        address: u64,
        registers: &mut Registers,
        mut watcher: Option<&mut Watcher>,
    ) -> Stay {
        let stepping = if watcher.is_some() { TRAP_FLAG } else { 0 };
        let mut host =
            Registers { rip: address, rflags: registers.rflags | stepping, ..*registers };
        loop {
            self.frame.run(&mut host);
            *registers = Registers { rflags: host.rflags & !stepping, ..host };
            let point = code.point(host.rip);
            if let Some(point) = point {
                point.recover(registers, &self.frame.runner().slots);
            }
            let wanted = point.and_then(|it| it.wanted).map(|(len, access)| {
                let addr = Addr(self.frame.runner().slots.hazard.load(Ordering::Relaxed));
                Trap::Fault(PageFault { addr, access, fetch: false, cause: Cause::Line { len } })
            });
            if self.frame.has_called() {
                return wanted.map_or(Stay::Exit(Entrance::Plain(registers.rip)), Stay::Trap);
            }
            if let Some(point) = point.filter(|point| point.is_exit && self.is_illegal()) {
                registers.rflags &= !RESUME_FLAG;
                return Stay::Exit(entrance_after(point, registers.rip));
            }
            let mut trap = match self.interpret(registers) {
                Some(trap) => trap,
                None => return Stay::Exit(Entrance::Plain(registers.rip)),
            };
            if let Some(watcher) = watcher.as_mut().filter(|_| is_single_step(trap)) {
                // The way out cannot be stepped through.
                if wanted.is_none() && watcher(self, registers) {
                    continue;
                }
                trap = wanted.unwrap_or(Trap::Stepped);
            }
            if let Trap::Exception(exception) = &mut trap
                && exception.addr == Addr(host.rip)
            {
                exception.addr = Addr(registers.rip);
            }
            return Stay::Trap(trap);
        }
    }

    fn is_illegal(&self) -> bool {
        self.frame.info().si_signo == libc::SIGILL
    }
}

fn entrance_after(exit: Point, rip: u64) -> Entrance {
    if exit.is_indirect() { Entrance::Indirect(rip) } else { Entrance::Plain(rip) }
}
