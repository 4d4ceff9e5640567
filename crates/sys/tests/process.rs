//! What can be tested only with a whole process to spare.

mod common;

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use common::{pages, window};
use tessellate_sys::{OutOfMappings, Trap, Vcpu, leave_room_for_window};
use tessellate_types::{CpuModel, PAGE_SIZE, Prot, Span};

const IS_CHILD: &str = "TESSELLATE_TEST_CHILD";

/// Starts the calling test again in a new process, where this call runs `body` instead.
fn in_child(shell_setup: &str, prepare: fn(&mut Command), body: fn()) -> Output {
    if std::env::var_os(IS_CHILD).is_some() {
        body();
        std::process::exit(0);
    }
    let mut child = Command::new("sh");
    child.arg("-c").arg(format!("ulimit -c 0; {shell_setup}; exec \"$0\" --exact --nocapture $1"));
    child.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
    prepare(child.env(IS_CHILD, "1"));
    child.output().unwrap()
}

#[test]
fn a_crash_of_the_runtime_is_loud() {
    let output = in_child(
        ":",
        |_| {},
        || {
            let mut vcpu = Vcpu::new(&CpuModel::default());
            assert_eq!(vcpu.run(&mut guest!("syscall")), Trap::Syscall);
            #[allow(unsafe_code)]
            // SAFETY: it is not: the crash is what we are testing.
            unsafe {
                std::arch::asm!("mov byte ptr [8], 0")
            };
        },
    );
    assert_eq!(output.status.signal(), Some(libc::SIGSEGV));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the runtime crashed"));
}

#[test]
fn a_limit_on_address_space_is_named() {
    let output = in_child("ulimit -v 800000", |_| {}, || _ = window());
    assert!(String::from_utf8_lossy(&output.stderr).contains("ulimit -v"));
}

#[test]
fn a_worker_has_room_although_its_parent_has_an_unlimited_stack() {
    let prepare = |child: &mut Command| {
        use std::os::unix::process::CommandExt;
        let lift_limit = || {
            let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
            #[allow(unsafe_code)]
            // SAFETY: both pointers are to a live structure.
            unsafe {
                libc::getrlimit(libc::RLIMIT_STACK, &mut limit);
                libc::setrlimit(
                    libc::RLIMIT_STACK,
                    &libc::rlimit { rlim_cur: limit.rlim_max, ..limit },
                );
            }
            Ok(())
        };
        #[allow(unsafe_code)]
        // SAFETY: the closure only makes system calls.
        leave_room_for_window(unsafe { child.pre_exec(lift_limit) });
    };
    let output = in_child(":", prepare, || _ = window());
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn running_out_of_mappings_can_be_recovered_from() {
    let output = in_child(
        ":",
        |_| {},
        || {
            let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap();
            let limit: u64 = limit.trim().parse().unwrap();
            if limit > 1 << 21 {
                return eprintln!("skipped: this machine allows too many mappings");
            }
            let span = pages(2 * limit, Prot::NONE);
            let page = |index| Span::at(span.start + 2 * index * PAGE_SIZE, PAGE_SIZE);
            let split = |index| {
                window().set_prot(page(index), Prot::READ_WRITE)?;
                // Ranges that hold pages must merge again too.
                if index < 1000 {
                    window().install_zeroes(page(index), true);
                }
                Ok(())
            };
            assert_eq!((0..limit).try_for_each(split), Err(OutOfMappings));
            window().set_prot(tessellate_types::WINDOW, Prot::NONE).unwrap();
            assert!(std::fs::read_to_string("/proc/self/maps").unwrap().lines().count() < 200);
        },
    );
    assert!(output.status.success(), "{output:?}");
}
