//! Random calls on a small tree of files, and all that can be seen of their effects.

use std::os::unix::fs::{MetadataExt, symlink};

use rand::prelude::*;

use super::*;

/// Few, so that calls often meet. `ln` starts as a link to the directory `d`.
const NAMES: [&str; 12] =
    ["a", "b", "c", "d", "e", "ln", "d/a", "d/b", "d/s", "d/s/a", "e/a", "ln/b"];
/// Above the test's own descriptors, which a guest without checkpoints inherits.
const FDS: std::ops::Range<i32> = 500..505;
/// Two and a half blocks.
const SPAN: u64 = 640 << 10;

pub fn plant(home: &std::path::Path) {
    fs::create_dir_all(home.join("d/s")).unwrap();
    for (name, len) in [("a", SPAN), ("b", 10), ("d/a", 300_000), ("d/s/a", 0)] {
        fs::write(home.join(name), noise(len, len)).unwrap();
    }
    symlink("d", home.join("ln")).unwrap();
}

fn noise(seed: u64, len: u64) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Makes the call that `seed` stands for, and returns it with its outcome.
pub fn act(guest: &Guest, seed: u64) -> String {
    let rng = &mut StdRng::seed_from_u64(seed);
    let [name, other] = [(); 2].map(|()| *NAMES.choose(rng).unwrap());
    let [fd, onto] = [(); 2].map(|()| Fd(rng.random_range(FDS)));
    let (offset, most) = (rng.random_range(0..SPAN), *[10, 5000, SPAN / 2].choose(rng).unwrap());
    let (len, coin) = (rng.random_range(1..most), rng.random::<bool>());
    let subject = if rng.random() { Subject::Open(fd) } else { named(name) };
    let at = if coin { Position::Current } else { Position::At(offset) };
    let change = match rng.random_range(0..32) {
        0..6 => return open_onto(guest, name, fd, rng),
        6..15 => {
            let call = FileCall::Write { fd, at, bytes: noise(seed, len).into(), total: len };
            return format!("write {fd:?} {at:?} {len}: {:?}", guest.number(call));
        }
        15 => return show(guest, FileCall::Seek { fd, offset: offset as i64, whence: 0 }),
        16 => return show(guest, FileCall::DuplicateOnto { fd, onto, close_on_exec: coin }),
        17 => {
            let (from, to) = ((fd, Some(0)), (onto, coin.then_some(offset)));
            return show(guest, FileCall::Copy { from, to, len, send: false });
        }
        18 | 19 => Change::Truncate { subject, len: offset },
        20 => Change::Allocate { fd, mode: if coin { 3 } else { 0 }, offset, len },
        21..25 => {
            let flags = *[0, 0, libc::RENAME_EXCHANGE, libc::RENAME_NOREPLACE].choose(rng).unwrap();
            Change::Rename { from: path(name), to: path(other), flags }
        }
        25..28 => Change::Remove { path: path(name), directory: rng.random_ratio(1, 3) },
        28 => Change::MakeDirectory { path: path(name), mode: 0o750 },
        29 => Change::Symlink { path: path(name), target: other.as_bytes().to_vec().into() },
        30 => Change::Link {
            existing: Subject::Named { path: path(name), follow: false },
            path: path(other),
        },
        _ => Change::Mode { subject, mode: *[0o555, 0o700, 0o755, 0o750].choose(rng).unwrap() },
    };
    show(guest, FileCall::Change(change))
}

fn show(guest: &Guest, call: FileCall) -> String {
    format!("{call:?}") + &format!(": {:?}", guest.number(call))
}

fn open_onto(guest: &Guest, name: &str, onto: Fd, rng: &mut StdRng) -> String {
    let mut flags = *[libc::O_RDWR, libc::O_RDWR, libc::O_WRONLY].choose(rng).unwrap();
    for (flag, odds) in
        [(libc::O_CREAT, 2), (libc::O_TRUNC, 5), (libc::O_APPEND, 4), (libc::O_EXCL, 8)]
    {
        flags |= if rng.random_ratio(1, odds) { flag } else { 0 };
    }
    let opened = guest.open(name, flags).map(|fd| {
        guest.number(FileCall::DuplicateOnto { fd, onto, close_on_exec: false }).unwrap();
        guest.number(FileCall::Close(fd)).unwrap();
    });
    format!("open {name} {flags:o} as {onto:?}: {opened:?}")
}

/// Every name and descriptor. Files that are one and the same get the same number.
pub fn survey(guest: &Guest) -> Vec<String> {
    let numbering = || {
        let mut inodes = Vec::new();
        move |inode| {
            inodes.push(inode);
            inodes.iter().position(|&it| it == inode).unwrap()
        }
    };
    let (mut lines, mut number, mut real_number) = (Vec::new(), numbering(), numbering());
    for (name, status) in walk(guest.home.path()) {
        let whole = guest.home.path().join(&name);
        let content = status.is_file().then(|| {
            let seen = guest.call(FileCall::Status(named(name.to_str().unwrap())));
            let FileReply::Status(seen) = seen else { panic!("{seen:?}") };
            (
                number(seen.inode),
                real_number(status.ino()),
                blake3::hash(&fs::read(&whole).unwrap()),
            )
        });
        let target = fs::read_link(&whole).ok();
        lines.push(format!("{name:?} {:o} {content:?} {target:?}", status.mode()));
    }
    for fd in FDS.map(Fd) {
        let FileReply::Status(status) = guest.call(FileCall::Status(Subject::Open(fd))) else {
            continue;
        };
        let [flags, close_on_exec] = [libc::F_GETFL, libc::F_GETFD]
            .map(|command| guest.number(FileCall::Control { fd, command, argument: 0 }));
        let reader = guest.open(&format!("/proc/self/fd/{}", fd.0), libc::O_RDONLY).unwrap();
        let mut content = blake3::Hasher::new();
        for _ in 0..status.size.div_ceil(1 << 20) {
            content.update(&guest.bytes(read(reader, 1 << 20)));
        }
        guest.number(FileCall::Close(reader)).unwrap();
        let what =
            (number(status.inode), status.mode, status.links, status.size, content.finalize());
        lines.push(format!("{fd:?} {flags:?} {close_on_exec:?} {} {what:?}", guest.offset(fd)));
    }
    lines
}

/// When each file was last written.
pub fn times(guest: &Guest) -> Vec<(PathBuf, std::time::SystemTime)> {
    let files = walk(guest.home.path()).into_iter().filter(|(_, status)| status.is_file());
    files.map(|(name, status)| (name, status.modified().unwrap())).collect()
}

/// The device and inode that the guest sees behind each name and descriptor.
pub fn identities(guest: &Guest) -> Vec<((u32, u32), u64)> {
    let names = walk(guest.home.path()).into_keys();
    let names =
        names.map(|name| Subject::Named { path: path(name.to_str().unwrap()), follow: false });
    let identity = |subject| match guest.call(FileCall::Status(subject)) {
        FileReply::Status(status) => Some((status.device, status.inode)),
        _ => None,
    };
    names.chain(FDS.map(|fd| Subject::Open(Fd(fd)))).filter_map(identity).collect()
}

fn walk(directory: &std::path::Path) -> BTreeMap<PathBuf, fs::Metadata> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (name, status) = (PathBuf::from(entry.file_name()), entry.metadata().unwrap());
        if status.is_dir() {
            found.extend(walk(&entry.path()).into_iter().map(|(inner, it)| (name.join(inner), it)));
        }
        found.insert(name, status);
    }
    found
}
