//! Files and directories that their modes close to the launcher.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use super::*;

/// Makes modes bind root too, in this thread and those that it starts.
fn obey_modes() {
    let mut sets = capabilities(None).unwrap();
    sets.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    set_capabilities(None, sets).unwrap();
}

#[test]
fn a_file_that_nobody_may_read_is_saved_without_a_trace() {
    obey_modes();
    let mut job = Job::start(Vec::new());
    let fd = job.make("secret", b"content");
    job.number(FileCall::Change(Change::Mode { subject: named("secret"), mode: 0 })).unwrap();
    let status = |job: &Job| {
        format!("{:?}", {
            let FileReply::Status(it) = job.call(FileCall::Status(named("secret"))) else {
                panic!()
            };
            (it.mode, it.inode, it.changed)
        })
    };
    let before = status(&job);
    // Longer than a tick of the clock that stamps files.
    std::thread::sleep(Duration::from_millis(20));
    job.checkpoint();
    assert_eq!(status(&job), before);
    job.resume(Vec::new()).unwrap();
    assert_eq!(status(&job), before);
    assert_eq!(job.bytes(FileCall::Read { fd, at: Position::At(0), len: 100 }), b"content");
}

#[test]
fn a_file_that_could_not_be_put_back_fails_the_checkpoint() {
    obey_modes();
    let mut job = Job::start(Vec::new());
    job.put(job.create("log", b""), b"line");
    fs::set_permissions(job.at(""), Permissions::from_mode(0o500)).unwrap();
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("could not be put back")));
    fs::set_permissions(job.at(""), Permissions::from_mode(0o700)).unwrap();
    job.checkpoint();
}

#[test]
fn a_new_inode_is_open_to_nobody_new() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    // The owner may read and write, and user 61003 may read.
    let entries = [(1u16, 6u16, !0u32), (2, 4, 61003), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
    let entry = |(tag, rights, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    let acl = [2u32.to_le_bytes().to_vec(), entries.map(entry).concat()].concat();
    let acl_of = |path: PathBuf| {
        let mut value = [0; 256];
        getxattr(path, "system.posix_acl_access", &mut value).ok().map(|len| value[..len].to_vec())
    };
    let mut job = Job::start(Vec::new());
    let files = ["granted", "denied"].map(|name| job.create(name, b"old"));
    if setxattr(job.at("granted"), "system.posix_acl_access", &acl, XattrFlags::empty()).is_err() {
        return eprintln!("skipped: this file system has no ACLs");
    }
    setxattr(job.at(""), "system.posix_acl_default", &acl, XattrFlags::empty()).unwrap();
    files.into_iter().for_each(|fd| job.put(fd, b"new"));
    let _paused = job.take_over(Vec::new());
    assert_eq!([acl_of(job.at("granted")), acl_of(job.at("denied"))], [Some(acl), None]);
}

#[test]
fn the_jobs_extended_attributes_go_back_and_others_stay() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    obey_modes();
    let mut job = Job::start(Vec::new());
    let names = ["written", "untouched", "deleted", "directory"];
    job.create("written", b"old");
    std::fs::create_dir(job.at("directory")).unwrap();
    for name in &names[1..3] {
        std::fs::write(job.at(name), b"old").unwrap();
    }
    for (name, key) in names.iter().flat_map(|it| [(it, "user.changed"), (it, "user.removed")]) {
        if setxattr(job.at(name), key, b"old", XattrFlags::empty()).is_err() {
            return eprintln!("skipped: this file system has no extended attributes");
        }
    }
    job.checkpoint();
    for file in names {
        for (key, value) in
            [("user.changed", Some("new")), ("user.removed", None), ("user.added", Some("new"))]
        {
            let (name, value) = (Vec::from(key).into(), value.map(|it| Vec::from(it).into()));
            let change = Change::Attribute { subject: named(file), name, value, flags: 0 };
            job.number(FileCall::Change(change)).unwrap();
        }
    }
    setxattr(job.at("written"), "user.others", b"new", XattrFlags::empty()).unwrap();
    job.number(FileCall::Change(Change::Mode { subject: named("untouched"), mode: 0o400 }))
        .unwrap();
    job.remove("deleted").unwrap();
    job.recover().unwrap();
    let read = |name, key| {
        let mut value = [0; 3];
        getxattr(job.at(name), key, &mut value).ok().map(|_| value)
    };
    for name in names {
        let values = ["user.changed", "user.removed", "user.added"].map(|key| read(name, key));
        assert_eq!(values, [Some(*b"old"), Some(*b"old"), None], "{name}");
    }
    assert_eq!(read("written", "user.others"), Some(*b"new"));
}
