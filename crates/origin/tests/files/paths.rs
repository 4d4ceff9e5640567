//! The guest has its own numbers, directory and umask, and sees nothing of the launcher's.

use std::os::unix::fs::{PermissionsExt, symlink};

use super::*;

#[test]
fn descriptors_take_the_lowest_free_number_and_duplicates_share_an_offset() {
    let guest = Guest::new();
    let all = FileCall::CloseRange { first: 0, last: !0, only_on_exec: false, unshare: false };
    guest.number(all).unwrap();
    let fd = guest.create("data", b"abc");
    assert_eq!(fd, Fd(0));
    let duplicate = |lowest| guest.number(FileCall::Duplicate { fd, lowest, close_on_exec: false });
    assert_eq!([2, 0, 0].map(duplicate), [Ok(2), Ok(1), Ok(3)]);
    assert_eq!(guest.bytes(read(Fd(2), 2)), b"ab");
    assert_eq!(guest.offset(fd), 2);
}

#[test]
fn the_umask_and_the_directory_are_not_the_launchers() {
    let guest = Guest::new();
    let launchers = guest.number(FileCall::SetUmask(0)).unwrap();
    for (mask, name) in [(0, "open"), (0o077, "private")] {
        guest.number(FileCall::SetUmask(mask)).unwrap();
        guest.open(name, libc::O_CREAT | libc::O_WRONLY).unwrap();
        let mode = guest.outside(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o666 & !mask);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    assert!(status.contains(&format!("Umask:\t{launchers:04o}")));
    assert_ne!(std::env::current_dir().unwrap(), guest.home.path());
}

#[test]
fn every_road_to_proc_self_leads_to_the_guest() {
    let guest = Guest::new();
    let fd = guest.create("data", b"the guest's");
    guest.number(FileCall::DuplicateOnto { fd, onto: Fd(0), close_on_exec: false }).unwrap();
    symlink("/dev/fd", guest.home.path().join("link")).unwrap();
    let by_id = format!("/proc/{}/fd/0", guest.origin.pid().0);
    let roads =
        ["/dev/stdin", "link/0", "link/../cwd/data", "/proc/sys/../thread-self/fd/0", &by_id];
    for road in roads {
        assert_eq!(guest.text(road), "the guest's", "{road}");
    }
    guest.number(FileCall::ChangeDirectory(named("/proc"))).unwrap();
    assert_eq!(guest.text("self/fd/0"), "the guest's");
    assert_eq!(guest.text("self/comm"), "true\n");
    assert!(matches!(guest.call(open("self/smaps", 0)), FileReply::Refused { .. }));
    assert!(matches!(guest.call(open("self/maps", 0)), FileReply::NeedsSurvey(_)));
    assert!(guest.text("mounts").contains("/proc"));
}

#[test]
fn a_loop_of_links_ends() {
    let guest = Guest::new();
    symlink("loop", guest.home.path().join("loop")).unwrap();
    assert_eq!(guest.open("loop", libc::O_RDONLY), Err(Errno::ELOOP));
}

#[test]
fn the_cluster_is_one_machine() {
    let guest = Guest::new();
    assert_eq!(guest.text("/sys/devices/system/cpu/online"), "0-69\n");
    let siblings = guest.text("/sys/devices/system/cpu/cpu33/topology/thread_siblings");
    assert_eq!(siblings, "00,00000002,00000000\n");
    assert_eq!(guest.text("/proc/cpuinfo").matches("processor").count(), CPUS as usize);
    assert!(guest.text("/proc/meminfo").starts_with("MemTotal:       1073741824 kB\n"));
    assert_eq!(guest.text("/sys/devices/system/node/node0/cpulist"), "0-69\n");
    assert_eq!(guest.open("/sys/devices/system/node/node1", libc::O_RDONLY), Err(Errno::ENOENT));

    let fd = guest.open("/sys/devices/system/cpu", libc::O_DIRECTORY).unwrap();
    let batch = || match guest.call(FileCall::List { fd, room: 100 }) {
        FileReply::Entries(entries) => Some(entries).filter(|entries| !entries.is_empty()),
        other => panic!("{other:?}"),
    };
    let entries = std::iter::from_fn(batch).flatten();
    assert_eq!(entries.filter(|entry| entry.name.starts_with(b"cpu")).count(), CPUS as usize);
}
