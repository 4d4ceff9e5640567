//! What rollback costs. The command is in `../cost.rs`.

use std::time::Instant;

use super::*;

fn timed(name: &str, work: impl FnOnce()) {
    let start = Instant::now();
    work();
    println!("  {name:44} {:>9.1?}", start.elapsed());
}

fn common_work(guest: &Guest) {
    timed("make, write and remove 2,000 files", || {
        for name in (0..2000).map(|number| format!("temporary-{number}")) {
            guest.number(FileCall::Close(guest.make(&name, b"data"))).unwrap();
            guest.remove(&name).unwrap();
        }
    });
    let fd = guest.make("output", b"");
    timed("write 64 MiB, 4 KiB at a time", || {
        (0..16 << 10).for_each(|_| guest.put(fd, &[1; 4096]))
    });
}

#[test]
#[ignore = "a measurement"]
fn cost_of_rollback() {
    println!("checkpoints off");
    common_work(&Guest::new());
    for is_durable in [false, true] {
        println!("checkpoints on, log synced: {is_durable}");
        let mut job = Job::stopped();
        job.settings.directory.take_if(|_| !is_durable);
        job.resume(Vec::new()).unwrap();
        common_work(&job);
        timed("cut", || drop(job.origin.cut().unwrap()));
        for number in 0..2000 {
            job.number(FileCall::Close(job.make(&format!("kept-{number}"), b"data"))).unwrap();
        }
        timed("cut, with 2,000 new files", || drop(job.origin.cut().unwrap()));
        timed("cut, with 2,000 older files", || drop(job.origin.cut().unwrap()));
        timed("checkpoint of all that, to memory", || job.checkpoint());
        timed("recovery in the same launcher", || job.recover().unwrap());
        timed("recovery in a new one", || job.resume(Vec::new()).unwrap());
    }
}
