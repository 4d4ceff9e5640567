//! Measures what this crate's operations cost: `cargo run --release -p tessellate-sys --example costs`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::hint::black_box;
use std::time::{Duration, Instant};

use common::{PAGE, pages, window};
use tessellate_sys::{Trap, Vcpu, cpu, self_test, thread};
use tessellate_types::{CpuModel, PAGE_SIZE, Prot, Registers, Span};

const ROUNDS: u32 = 20_000;

fn mean(rounds: u32, mut operation: impl FnMut()) -> Duration {
    let start = Instant::now();
    (0..rounds).for_each(|_| operation());
    start.elapsed() / rounds
}

fn report(name: &str, cost: Duration) {
    println!("{name:<48} {:>9.2} us", cost.as_secs_f64() * 1e6);
}

fn main() {
    report("self-test", mean(1, || self_test().unwrap()));
    report("reserve the window", mean(1, || _ = window()));
    report("detect the CPU", mean(1, || _ = cpu::detect()));
    let plain = CpuModel::default();
    report("make and drop a Vcpu", mean(ROUNDS, || drop(Vcpu::new(&plain))));
    traps();
    for threads in [1, 2, 4, 8] {
        let cost = in_threads(threads, syscall_cost);
        report(&format!("system call, {threads} threads at once"), cost);
    }
    report("thread switch", switch_cost(&plain));
    let masked = cpu::detect();
    if masked.can_mask {
        report("thread switch, CPUID trapped on one side", switch_cost(&masked));
        let (mut vcpu, start) = (Vcpu::new(&masked), guest!("cpuid"));
        report("trapped CPUID", mean(ROUNDS, || _ = vcpu.step(window(), &mut start.clone())));
    }
}

fn in_threads(count: u32, measure: fn() -> Duration) -> Duration {
    let threads: Vec<_> = (0..count).map(|_| std::thread::spawn(measure)).collect();
    threads.into_iter().map(|thread| thread.join().unwrap()).sum::<Duration>() / count
}

fn syscall_cost() -> Duration {
    let mut vcpu = Vcpu::new(&CpuModel::default());
    let mut registers = guest!("2: syscall", "jmp 2b");
    mean(5 * ROUNDS, || assert_eq!(vcpu.run(&mut registers), Trap::Syscall))
}

fn traps() {
    let mut vcpu = Vcpu::new(&CpuModel::default());
    let data = pages(ROUNDS.into(), Prot::READ_WRITE);
    let mut registers = guest!("2: mov [rdi], al", "add rdi, 4096", "jmp 2b");
    registers.rdi = data.start.0;
    let fault = mean(ROUNDS, || {
        let Trap::Fault(fault) = vcpu.run(&mut registers) else { unreachable!() };
        window().install(fault.addr, &[0; PAGE], true);
    });
    report("missing page, installed", fault);

    let mut spinning: Registers = guest!("2: jmp 2b");
    report("step", mean(ROUNDS, || _ = vcpu.step(window(), &mut spinning)));
    let state = vcpu.vector_state();
    report("get the vector state", mean(ROUNDS, || _ = black_box(vcpu.vector_state())));
    report("set the vector state", mean(ROUNDS, || vcpu.set_vector_state(&state).unwrap()));

    report("fault in try_load_u32", mean(ROUNDS, || _ = window().try_load_u32(data.end)));
    let mut page = [0; PAGE];
    report("copy out a page", mean(ROUNDS, || window().copy_out(data.start, &mut page)));
    window().set_prot(Span::at(data.start, PAGE_SIZE), Prot::NONE).unwrap();
    report("copy out a PROT_NONE page", mean(ROUNDS, || window().copy_out(data.start, &mut page)));
}

/// Two threads on one core take turns, as a guest's thread does with the network's or the idle one.
fn switch_cost(model: &CpuModel) -> Duration {
    let core = &thread::allowed_cores().unwrap()[..1];
    let ((ping, pinged), (pong, ponged)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(move || {
            thread::pin(core).unwrap();
            pinged.iter().for_each(|()| pong.send(()).unwrap());
        });
        let measure = scope.spawn(move || {
            thread::pin(core).unwrap();
            let _vcpu = Vcpu::new(model);
            mean(ROUNDS, || ping.send(()).map(|()| ponged.recv().unwrap()).unwrap()) / 2
        });
        measure.join().unwrap()
    })
}
