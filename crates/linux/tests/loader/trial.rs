//! Loads any bytes as a program, on a machine that checks what the loader asks of it.
//! `fuzz/` uses this file too.

use std::time::Duration;

use tessellate_linux::calls::{
    Call, Caller, Description, FileCall, FileReply, Layout, Position, ProcessCall, Reply, Status,
};
use tessellate_linux::loader::{HEAD_LEN, check, load};
use tessellate_linux::{Cluster, Errno, Interrupted, Machine, Place, Thread, WaitEnd};
use tessellate_protocol::mapping::Regions;
use tessellate_types::{
    Addr, Backing, CpuModel, FileId, JobTime, Mapping, Prot, Region, Span, Tid, Usage, VectorState,
    WINDOW,
};

/// Every path leads to `file`, so it is its own interpreter. Returns whether it loaded.
pub fn try_to_load(file: &[u8]) -> bool {
    let (cpu_model, realtime_at_zero) = (CpuModel::default(), Duration::ZERO);
    let cluster = Cluster {
        cpus: 1,
        memory_bytes: 0,
        most_threads: u32::MAX,
        most_children: u32::MAX,
        most_descriptors: u64::MAX,
        limits: Vec::new(),
        cpu_model,
        realtime_at_zero,
        allows_refusals: false,
        counter: Default::default(),
        has_allocator: true,
    };
    let mut machine = Strict { cluster, file, open: 0, regions: Regions::default() };
    let caller = Caller { process: Tid(1), thread: Tid(1) };

    let verdict = check(&file[..file.len().min(HEAD_LEN)], file.len() as u64);
    let loaded = load(&mut machine, caller, b"program", &[b"name".to_vec()], &[b"A=b".to_vec()]);
    assert_eq!(machine.open, 0, "a descriptor was left open");
    if let Ok(registers) = &loaded {
        assert_eq!(verdict, Ok(()), "the check turns away a program that loads");
        assert!(registers.rsp % 16 == 0 && machine.can_write(Span::at(Addr(registers.rsp), 8)));
    }
    loaded.is_ok()
}

struct Strict<'a> {
    cluster: Cluster,
    file: &'a [u8],
    open: u32,
    regions: Regions,
}

impl Strict<'_> {
    fn can_write(&self, span: Span) -> bool {
        let writable = self.regions.within(span).filter(|it| it.mapping.prot.covers(Prot::WRITE));
        writable.map(|region| region.span.len()).sum::<u64>() == span.len()
    }

    fn file_call(&mut self, call: FileCall) -> FileReply {
        match call {
            FileCall::Open { .. } => self.open += 1,
            FileCall::Close(_) => self.open -= 1,
            FileCall::Access { .. } | FileCall::Loaded(_) => {}
            FileCall::Status(_) => {
                let (mode, size) = (libc::S_IFREG, self.file.len() as u64);
                return FileReply::Status(Box::new(Status { mode, size, ..Status::default() }));
            }
            FileCall::Read { at: Position::At(at), len, .. } => {
                let bytes = self.file[at as usize..][..len as usize].to_vec().into();
                return FileReply::Data { bytes, more: false };
            }
            FileCall::Map { .. } => {
                return FileReply::Mappable { file: Some(FileId(0)), writable: false };
            }
            call => panic!("a loader has no need of {call:?}"),
        }
        FileReply::Number(0)
    }
}

fn description() -> Description {
    Description {
        uids: [0; 2],
        gids: [0; 2],
        groups: Vec::new(),
        parent: Tid(0),
        group: Tid(1),
        session: Tid(1),
        threads: 1,
        resident_bytes: 0,
        children_cpu: Default::default(),
        system_names: Default::default(),
    }
}

fn whole_pages(span: Span) -> Span {
    assert!(!span.is_empty() && span == span.page_aligned(), "{span:?} is not whole pages");
    span
}

macro_rules! needless {
    ($(fn $name:ident($this:ty $(, $argument:ty)*) -> $result:ty;)*) => {$(
        fn $name(self: $this $(, _: $argument)*) -> $result {
            panic!(concat!("a loader has no need of ", stringify!($name)))
        }
    )*};
}

impl Machine for Strict<'_> {
    fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        for (index, byte) in into.iter_mut().enumerate() {
            let at = from + index as u64;
            let region = self.regions.at(at).ok_or(Errno::EFAULT)?.clip(Span::at(at, 1));
            *byte = match region.mapping.backing {
                Backing::File { offset, .. } => *self.file.get(offset as usize).unwrap_or(&0),
                Backing::Zeroes => 0,
            };
        }
        Ok(())
    }

    fn regions(&mut self, span: Span) -> Vec<Region> {
        self.regions.within(whole_pages(span)).collect()
    }

    fn write(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        assert!(self.can_write(Span::at(to, bytes.len() as u64)), "a wild store at {to:?}");
        Ok(())
    }

    fn map(&mut self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        let start = match place {
            Place::Anywhere => Addr(WINDOW.end.0 / 2),
            Place::Vacant(start) | Place::Over(start) => start,
        };
        let span = whole_pages(Span::at(start, len));
        assert!(WINDOW.covers(span), "{span:?} is out of reach");
        if let Backing::File { offset, .. } = mapping.backing {
            let end = Addr(self.file.len() as u64).page_ceil();
            assert!(whole_pages(Span::at(Addr(offset), len)).end <= end, "mapped past the file");
        }
        if !matches!(place, Place::Over(_)) && self.regions.within(span).next().is_some() {
            return Err(Errno::EEXIST);
        }
        self.regions.insert(Region { span, mapping });
        Ok(start)
    }

    fn unmap(&mut self, span: Span) {
        self.regions.remove(whole_pages(span));
    }

    fn mark(&mut self, _: Span, _: tessellate_types::Marks, _: tessellate_types::Marks) {
        unreachable!("the loader marks nothing")
    }

    fn protect(&mut self, span: Span, prot: Prot) -> Result<(), Errno> {
        for region in Vec::from_iter(self.regions.within(whole_pages(span))) {
            self.regions.insert(Region { mapping: Mapping { prot, ..region.mapping }, ..region });
        }
        Ok(())
    }

    fn set_heap(&mut self, heap: Span) {
        assert!(WINDOW.covers(heap) && heap.start.is_page_aligned());
    }

    fn call(&mut self, _: Caller, call: Call) -> Reply {
        Reply::Process(match call {
            Call::File(call) => return Reply::File(self.file_call(call)),
            Call::Process(ProcessCall::SwapLimit { .. }) => [8 << 20; 2].into(),
            Call::Process(ProcessCall::Random(len)) => vec![0; len as usize].into(),
            Call::Process(ProcessCall::Describe) => Box::new(description()).into(),
            call => panic!("a loader has no need of {call:?}"),
        })
    }

    needless! {
        fn current_cpu(&Self) -> u32;
        fn warn(&mut Self, &str) -> ();
        fn halt(&mut Self, &str) -> !;
        fn compare_exchange(&mut Self, Addr, u32, u32) -> Result<u32, Errno>;
        fn discard(&mut Self, Span) -> ();
        fn move_touched(&mut Self, Span, Addr) -> Result<(), Errno>;
        fn heap(&mut Self) -> Span;
        fn futex_wait(&mut Self, Addr, u32, u32, Option<JobTime>) -> Result<WaitEnd, Errno>;
        fn futex_wake(&mut Self, Addr, u32, u32) -> u32;
        fn futex_requeue(&mut Self, Addr, Option<u32>, Addr, u32, u32) -> Result<u32, Errno>;
        fn now(&Self) -> JobTime;
        fn sleep_until(&mut Self, Option<JobTime>) -> Result<(), Interrupted>;
        fn yield_now(&mut Self) -> ();
        fn thread_cpu_time(&Self) -> Duration;
        fn usage(&mut Self) -> Usage;
        fn vector_state(&Self) -> VectorState;
        fn set_vector_state(&mut Self, &VectorState) -> Result<(), Errno>;
        fn spawn(&mut Self, Thread, VectorState, u64) -> ();
        fn take_poke(&mut Self) -> bool;
        fn begin_fork(&mut Self) -> Result<(), Interrupted>;
        fn end_fork(&mut Self, &[Region]) -> ();
        fn snapshot(&mut Self, &[Span]) -> Layout;
        fn job(&mut Self) -> &mut dyn Machine;
        fn call_blocking(&mut Self, Caller, Call) -> Result<Reply, Interrupted>;
    }
}
