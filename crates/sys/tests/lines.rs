//! Guests that use borrowed lines, through translated code.

mod common;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

use common::{pages, window};
use tessellate_sys::{Cause, LineTable, PageFault, Trap, Vcpu, cpu};
use tessellate_types::{Access, Addr, Prot, Registers};

fn line_with(word: u64) -> [u8; 64] {
    let mut bytes = [0; 64];
    bytes[..8].copy_from_slice(&word.to_le_bytes());
    bytes
}

fn word_of(line: [u8; 64]) -> u64 {
    u64::from_le_bytes(*line.first_chunk().unwrap())
}

/// The guest's first instruction faults, and is about to borrow.
fn borrower(registers: &mut Registers, table: &Arc<LineTable>) -> Vcpu {
    let mut vcpu = Vcpu::new(&cpu::detect());
    let Trap::Fault(fault) = vcpu.run(registers) else { panic!("it did not fault") };
    assert!(vcpu.lendable(window(), registers, fault).is_some());
    vcpu.set_lines(Some(table.clone()));
    vcpu
}

/// Other tests' revocations kick it too.
fn run(vcpu: &mut Vcpu, registers: &mut Registers) -> Trap {
    std::iter::repeat_with(|| vcpu.run_with(window(), registers))
        .find(|&it| it != Trap::Kicked)
        .unwrap()
}

#[test]
fn lines_that_share_an_entry_are_both_used_and_a_read_one_is_not_written() {
    let (data, table) = (pages(257, Prot::READ_WRITE), Arc::new(LineTable::new(3).unwrap()));
    let lines: [Addr; 3] = [0, 1, 2].map(|nth| data.start + (nth << 19));
    let code = guest!("2:", "add qword ptr [rdi], 5", "add rdi, 1 << 19", "jmp 2b");
    let mut registers = Registers { rdi: data.start.0, ..code };
    let mut vcpu = borrower(&mut registers, &table);
    for (line, access) in lines.into_iter().zip([Access::Write, Access::Write, Access::Read]) {
        table.lock().put(line, access, &line_with(1));
    }
    let cause = Cause::Line { len: 8 };
    let miss = PageFault { addr: lines[2], access: Access::Write, fetch: false, cause };
    assert_eq!(run(&mut vcpu, &mut registers), Trap::Fault(miss));
    assert_eq!(lines.map(|line| table.lock().take_use(line)), [true, true, false]);
    assert_eq!(lines.map(|line| word_of(table.lock().take(line))), [6, 6, 1]);
}

#[test]
fn an_operand_is_changed_only_if_all_its_lines_may_be() {
    let (data, table) = (pages(1, Prot::READ_WRITE).start, Arc::new(LineTable::new(2).unwrap()));
    let code = guest!("not qword ptr [rdi]", "ud2");
    let mut vcpu = borrower(&mut Registers { rdi: data.0, ..code }, &table);
    for (start, second, len) in
        [(8, Access::Read, 8), (60, Access::Read, 0), (60, Access::Write, 8)]
    {
        table.lock().put(data, Access::Write, &[0; 64]);
        table.lock().put(data + 64, second, &[0; 64]);
        let mut registers = Registers { rdi: data.0 + start, ..code };
        while registers.rip == code.rip && vcpu.step(window(), &mut registers) == Trap::Kicked {}
        let due = (0..128).map(|at| if (start..start + len).contains(&at) { 0xff } else { 0 });
        assert_eq!([data, data + 64].map(|it| table.lock().take(it)).concat(), Vec::from_iter(due));
        assert_eq!(registers.rip == code.rip, len == 0);
    }
}

#[test]
fn no_store_is_lost_to_a_line_that_is_taken_while_its_thread_runs_and_is_kicked() {
    let (line, table) = (pages(1, Prot::READ_WRITE).start, Arc::new(LineTable::new(1).unwrap()));
    let code = guest!("2:", "add qword ptr [rdi], 1", "inc rbx", "jmp 2b");
    let mut registers = Registers { rdi: line.0, r8: 8, r10: 10, r11: 11, rsi: 6, ..code };
    let (start, mut vcpu) = (registers, borrower(&mut registers, &table));
    let (home, is_done, kicker) = (Mutex::new(Some(0)), AtomicBool::new(false), vcpu.kicker());
    let mut losses = 0;
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                home.lock().unwrap().get_or_insert_with(|| word_of(table.lock().take(line)));
                kicker.kick();
                thread::sleep(std::time::Duration::from_micros(1));
            }
        });
        for _ in 0..500 {
            // It fails only once the line has been taken.
            let mut home = home.lock().unwrap();
            let word = home.take().unwrap_or(u64::MAX);
            let due = Registers { rbx: word, rflags: registers.rflags, ..start };
            losses += u32::from(registers != due);
            table.lock().put(line, Access::Write, &line_with(word));
            drop(home);
            run(&mut vcpu, &mut registers);
        }
        is_done.store(true, SeqCst);
    });
    assert_eq!(losses, 0);
    assert!(registers.rbx > 0);
}
