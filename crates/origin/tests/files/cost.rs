//! What a call costs at the origin, without the network:
//! `cargo test --release -p tessellate-origin --test files -- --ignored --nocapture`

use std::time::Instant;

use super::*;

#[test]
#[ignore = "a measurement"]
fn cost_of_calls() {
    const ROUNDS: usize = 5000;
    let guest = Guest::new();
    let fd = guest.create("data", &vec![1; 1 << 20]);
    let counter = FileCall::EventCounter { initial: 0, flags: 0 };
    let counter = Fd(guest.number(counter).unwrap() as i32);
    let at = Position::At(0);
    let calls: [(&str, &dyn Fn() -> FileCall); 8] = [
        ("lseek", &|| FileCall::Seek { fd, offset: 0, whence: libc::SEEK_CUR }),
        ("lseek to the end", &|| FileCall::Seek { fd, offset: 0, whence: libc::SEEK_END }),
        ("pread 4 KiB", &|| FileCall::Read { fd, at, len: 4096 }),
        ("pread 1 MiB", &|| FileCall::Read { fd, at, len: 1 << 20 }),
        ("pwrite 4 KiB", &|| FileCall::Write { fd, at, bytes: vec![2; 4096].into(), total: 4096 }),
        ("cancellable write", &|| write(counter, &1_u64.to_ne_bytes())),
        ("fstat", &|| FileCall::Status(Subject::Open(fd))),
        ("stat, 4 names deep", &|| FileCall::Status(named("/usr/lib/x86_64-linux-gnu/libc.so.6"))),
    ];
    for (name, call) in calls {
        let time = |_| {
            let start = Instant::now();
            assert!(!matches!(guest.call(call()), FileReply::Failed(_)));
            start.elapsed()
        };
        let mut times: Vec<Duration> = (0..ROUNDS).map(time).collect();
        times.sort();
        println!(
            "{name:20} median {:>8.1?}  p99 {:>8.1?}",
            times[ROUNDS / 2],
            times[ROUNDS * 99 / 100]
        );
    }
}
