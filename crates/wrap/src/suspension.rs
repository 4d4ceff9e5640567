//! A traced process takes `SIGSTOP` only when its tracer passes that on, and a scheduler may have
//! suspended the wrapper first. The run's other threads would go on, and find their nodes silent.

use std::time::Duration;
use std::{fs, io, process, thread};

use tessellate_sys::process::{Stat, status};

const PAUSE: Duration = Duration::from_millis(300);

/// For a run. It suspends itself whenever its `SIGSTOP` waits for a suspended wrapper.
pub fn follow_suspensions() -> io::Result<()> {
    let (own, wrapper) = (process::id(), status("self")?.tracerpid);
    let follow = move || {
        tessellate_sys::inbox::leave_signals_to_inbox();
        loop {
            thread::sleep(PAUSE);
            if has_thread(own as i32, Stat::is_held_for_suspension)
                && has_thread(wrapper, Stat::is_stopped)
            {
                // This thread is not traced.
                let _ = signal_hook::low_level::raise(libc::SIGSTOP);
            }
        }
    };
    thread::Builder::new().name("suspensions".into()).spawn(follow).map(drop)
}

/// For a wrapper that has had `SIGCONT`. A run may have suspended itself just after its own.
pub fn wake(launchers: Vec<i32>) {
    thread::spawn(move || {
        for _ in 0..5 {
            thread::sleep(PAUSE);
            let stopped = launchers.iter().filter(|&&it| has_thread(it, Stat::is_stopped));
            stopped.for_each(|&it| _ = tessellate_sys::child::kill(it, libc::SIGCONT));
        }
    });
}

fn has_thread(pid: i32, is_so: fn(&Stat) -> bool) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads
        .filter_map(|it| Stat::of(format!("{pid}/task/{}", it.file_name().display())))
        .any(|it| is_so(&it))
}
